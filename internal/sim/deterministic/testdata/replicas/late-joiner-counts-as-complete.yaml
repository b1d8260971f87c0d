name: replica-seed-1135
seed: 1135
first_slot: 219
slot_count: 17
warmup: 24s
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 32, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
replicas: {enabled: true, gateway_errors: [500ms], subscribers: [{behavior: stalling, count: 1, period: 1.322s, delay: 1m1.34s}]}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [-285ms, 500ms, -217ms, -20ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, max_procs: 2}
upstreams: {count: 7, per_operator: 7, lists: [[0, 1], [2, 3], [4, 5], [6], [6], [6]], latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: clock_step, slot: 229, offset: 4.528s, duration: 2m39.25s, targets: [2], step: 5s}
    - {kind: clock_step, slot: 231, offset: 4.000038152s, duration: 6m48.465s, targets: [0], step: -4h0m0s}
    - {kind: suspend, slot: 231, offset: 4.002746838s, duration: 6m17.54s, targets: [1]}
    - {kind: gateway_terminate, slot: 234, offset: 5.446s, duration: 8.931s, targets: [0]}
