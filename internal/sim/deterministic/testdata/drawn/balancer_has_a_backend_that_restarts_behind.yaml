name: balancer_has_a_backend_that_restarts_behind
seed: 6572
first_slot: 18
slot_count: 36
warmup: 1s
request_bound: 1s
chain: {slot_duration: 2s, slots_per_epoch: 32, sync_committee_size: 3, empty_slot_probability: 0, late_block_probability: 0, epochs_per_sync_period: 4, payload_committee_size: 1, fulu_epoch: 2, gloas_epoch: 2}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [500ms, 500ms, 435ms, 500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, max_procs: 2}
upstreams: {count: 3, per_operator: 3, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{clock_offset: 500ms, import_delay: 22ms, max_latency: 1s, zero_sync_distance: true}, {max_latency: 1s}, {clock_offset: -444ms, max_latency: 1s, v1_only: true}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: reboot, slot: 50, offset: 800ms, duration: 102ms, targets: [1]}
    - {kind: upstream, slot: 51, offset: 381ms, duration: 55.149s, targets: [0, 1, 2], mode: restarted, depth: 64, backend: 1}
