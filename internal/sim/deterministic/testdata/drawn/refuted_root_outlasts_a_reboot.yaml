# The only upstream serves no header by root, names each root an epoch early, and moves to a fork before a reboot.
name: refuted_root_outlasts_a_reboot
seed: 15737
first_slot: 4000945
slot_count: 16
warmup: 1s
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 8, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [-500ms, 115ms, 450ms, -261ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, max_procs: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{clock_offset: -357ms, max_latency: 1s, zero_sync_distance: true, missing_endpoints: [header_by_root]}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 4000955, offset: 5.301s, duration: 3m33.049s, targets: [0], mode: wrong_dependent_root}
    - {kind: upstream, slot: 4000958, offset: 7.216s, duration: 1m29.78s, targets: [0], mode: minority_fork, depth: 10, probability: 1}
    - {kind: reboot, slot: 4000960, offset: 7.830663295s, duration: 70ms, targets: [3]}
