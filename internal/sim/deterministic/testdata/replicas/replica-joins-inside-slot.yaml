description: The only reachable replica connects inside a slot, and reports its misses as the gateway ends that slot.
seed: 81
first_slot: 198
slot_count: 17
warmup: 1s
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 32, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
replicas: {enabled: true, gateway_errors: [500ms], subscribers: [{behavior: reconnecting, count: 1, period: 1.18s, delay: 28m14.378s}]}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [500ms, -500ms, 500ms, -422ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, knows_network: true, max_procs: 2}
upstreams: {count: 4, per_operator: 4, lists: [[0], [1], [2], [3], [3], [3]], latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: terminate, slot: 210, offset: 4.500259767s, duration: 45.949s, targets: [1]}
    - {kind: link_stalled, slot: 212, offset: 1.219766ms, duration: 1m43.845s, targets: [0]}
    - {kind: link_down, slot: 213, offset: 1.653s, duration: 9m30.085s, targets: [2]}
