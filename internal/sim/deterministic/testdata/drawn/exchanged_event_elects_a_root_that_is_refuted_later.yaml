# A reorg's event and the responses name the same incorrect root. The headers refute the event after the vote has elected that root.
name: exchanged_event_elects_a_root_that_is_refuted_later
seed: 18
first_slot: 28
slot_count: 71
warmup: 1s
request_bound: 3s
chain: {slot_duration: 2s, slots_per_epoch: 8, altair_epoch: "33", fulu_epoch: "33", gloas_epoch: "33", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [-500ms, -500ms, 460ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, knows_network: true, max_procs: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{max_latency: 3s}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 52, offset: 440ms, targets: [0], mode: wrong_dependent_root}
    - {kind: upstream, slot: 98, offset: 520ms, duration: 7.858s, targets: [0], mode: exchanged_event_roots}
    - {kind: reorg, slot: 98, offset: 1.827s, depth: 12}
