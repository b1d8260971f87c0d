description: The deciding replica is 25 ms away and has not ended the previous slot. Its partial history takes 50 ms, while a live duty waits.
seed: 75001114
first_slot: 38
slot_count: 19
warmup: 1s
request_bound: 1s
chain: {slot_duration: 2s, slots_per_epoch: 8, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
replicas: {enabled: true, gateway_errors: [500ms], subscribers: [{behavior: stalling, count: 1, period: 3.166s, delay: 1.691s}]}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [-500ms, 143ms, -26ms, 500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, knows_network: true, max_procs: 2}
upstreams: {count: 7, per_operator: 7, lists: [[0, 1], [2, 3], [4, 5], [6], [6], [6]], latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{max_latency: 1s}, {max_latency: 1s}, {max_latency: 1s}, {max_latency: 1s}, {max_latency: 1s}, {max_latency: 1s}, {max_latency: 1s}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: gateway_kill, slot: 42, offset: 1.644s, duration: 13.174s, targets: [0]}
    - {kind: corrupt, slot: 49, offset: 1.461s, duration: 497ms, targets: [1]}
    - {kind: gateway_kill, slot: 55, offset: 523.089352ms, duration: 272ms, targets: [0]}
