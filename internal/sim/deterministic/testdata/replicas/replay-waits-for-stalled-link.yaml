description: A subscriber replays slots that only a replica behind a stalled link could decide.
seed: 27
first_slot: 8000085
slot_count: 21
warmup: 1s
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 16, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
replicas: {enabled: true, gateway_errors: [21ms], subscribers: [{behavior: reconnecting, count: 1, period: 862ms, delay: 16m16.377s}]}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [-500ms, 119ms, 193ms, 500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, max_procs: 2}
upstreams: {count: 7, per_operator: 7, lists: [[0, 1], [2, 3], [4, 5], [6], [6], [6]], latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: terminate, slot: 8000078, offset: 10.454s, duration: 3m49.495s, targets: [1]}
    - {kind: link_stalled, slot: 8000104, offset: 5.065s, duration: 6m5.002s, targets: [0]}
