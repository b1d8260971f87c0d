# All upstreams name each root an epoch early after a reorg whose events the first has lost.
name: earlier_roots_follow_a_reorg_with_lost_events
seed: 13149
first_slot: 4000698
slot_count: 16
warmup: 24s
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 8, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [-500ms, 500ms, 500ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, max_procs: 2}
upstreams: {count: 3, per_operator: 3, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{clock_offset: -500ms, import_delay: 2.859s, max_latency: 1s, zero_sync_distance: true, missing_endpoints: [header_by_root]}, {clock_offset: -119ms, import_delay: 1.216s, max_latency: 1s, zero_sync_distance: true, v1_only: true, sends_head_first: true, missing_endpoints: [header_by_root]}, {clock_offset: 136ms, import_delay: 616ms, max_latency: 1s, zero_sync_distance: true, missing_endpoints: [header]}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 4000032, offset: 114ms, targets: [0], mode: stream_lossy, probability: 0.9}
    - {kind: upstream, slot: 4000709, offset: 3.719s, duration: 42.562s, targets: [2], mode: cut_off}
    - {kind: reorg, slot: 4000711, offset: 5.28s, depth: 20, lower_head: true}
    - {kind: upstream, slot: 4000712, offset: 134ms, duration: 3m7.692s, targets: [0, 1, 2], mode: wrong_dependent_root}
