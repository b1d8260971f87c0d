description: A gateway starts at the end of a slot. The deciding replica is 25 ms away, and has sent no slot event yet, because its clock is slow.
seed: 75000030
first_slot: 16000067
slot_count: 17
warmup: 1s
request_bound: 3s
chain: {slot_duration: 2s, slots_per_epoch: 32, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "0", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
replicas: {enabled: true, gateway_errors: [358ms], subscribers: [{behavior: reconnecting, count: 1, period: 3.634s, delay: 36.313s}]}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [-486ms, 500ms, 500ms, -352ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, max_procs: 2}
upstreams: {count: 7, per_operator: 7, lists: [[0, 1], [2, 3], [4, 5], [6], [6], [6]], latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: pause, slot: 16000041, offset: 712ms, duration: 1m24.848s, targets: [1]}
    - {kind: gateway_kill, slot: 16000083, offset: 1.192s, duration: 402ms, targets: [0]}
