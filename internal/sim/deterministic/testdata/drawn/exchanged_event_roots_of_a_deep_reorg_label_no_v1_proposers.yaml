# A reorg replaces both roots while most upstreams exchange them in their events.
name: exchanged_event_roots_of_a_deep_reorg_label_no_v1_proposers
seed: 639
first_slot: 50
slot_count: 16
warmup: 1s
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 16, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0.5, late_block_probability: 0.5}
topology: {validator_count: 16, cluster_count: 2}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [164ms, -480ms, -486ms, 500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, knows_network: true, max_procs: 2}
upstreams: {count: 4, per_operator: 4, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{clock_offset: -500ms, max_latency: 3s, zero_sync_distance: true, v1_only: true}, {max_latency: 3s}, {max_latency: 3s}, {clock_offset: -500ms, import_delay: 193ms, max_latency: 3s, zero_sync_distance: true, missing_endpoints: [header]}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: reorg, slot: 59, offset: 11.449s, depth: 29}
    - {kind: upstream, slot: 64, offset: 8.83s, duration: 12.297s, targets: [0, 1, 2], mode: exchanged_event_roots}
    - {kind: reorg, slot: 65, offset: 846ms, depth: 41}
