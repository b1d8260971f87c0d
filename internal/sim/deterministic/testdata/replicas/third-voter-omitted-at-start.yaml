description: A new gateway rebuilds a slot before the third replica has sent its status, beside a forked one.
seed: 3
first_slot: 43
slot_count: 4
warmup: 24s
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 32, altair_epoch: "0", fulu_epoch: "1", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0.5}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
replicas: {enabled: true, gateway_errors: [252ms], subscribers: [{behavior: reconnecting, count: 1, period: 1.025s, delay: 33.956s}]}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [500ms, 500ms, -176ms, 500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, knows_network: true, max_procs: 2}
upstreams: {count: 7, per_operator: 7, lists: [[0, 1], [2, 3], [4, 5], [6], [6], [6]], latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{max_latency: 1s}, {max_latency: 1s}, {max_latency: 1s}, {max_latency: 1s}, {max_latency: 1s}, {max_latency: 1s}, {max_latency: 1s}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 13, offset: 1.663s, duration: 12m20.475s, targets: [2], mode: minority_fork, depth: 65, probability: 0.3}
    - {kind: gateway_pause, slot: 42, offset: 8.000704468s, duration: 1.119s, targets: [0]}
    - {kind: gateway_kill, slot: 45, offset: 8.002722461s, duration: 4.927s, targets: [0]}
