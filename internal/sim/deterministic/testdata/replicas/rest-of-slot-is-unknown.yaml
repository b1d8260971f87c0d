name: replica-seed-15
seed: 15
first_slot: 80
slot_count: 19
warmup: 1s
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 32, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
replicas: {enabled: true, gateway_errors: [-1ms], subscribers: [{behavior: stalling, count: 1, period: 14.755s, delay: 5m1.436s}]}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [-500ms, -500ms, 500ms, 335ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, knows_network: true, max_procs: 2}
upstreams: {count: 7, per_operator: 7, lists: [[0, 1], [2, 3], [4, 5], [6], [6], [6]], latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: link_stalled, slot: 94, offset: 1.000769492s, duration: 2m17.702s, targets: [1]}
    - {kind: link_stalled, slot: 96, offset: 414ms, duration: 3m37.809s, targets: [0]}
    - {kind: link_stalled, slot: 96, offset: 3.502206765s, duration: 11m53.566s, targets: [2]}
    - {kind: gateway_pause, slot: 96, offset: 9.704s, duration: 15.704s, targets: [0]}
