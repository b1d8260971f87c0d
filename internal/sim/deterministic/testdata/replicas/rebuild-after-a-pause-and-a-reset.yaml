description: After a pause, a rebuild waits for the slow replica, while a reset link reconnects.
seed: 2010
first_slot: 37
slot_count: 17
warmup: 1s
request_bound: 3s
chain: {slot_duration: 2s, slots_per_epoch: 32, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
replicas: {enabled: true, gateway_errors: [500ms], subscribers: [{behavior: stalling, count: 1, period: 2.545s, delay: 1.815s}]}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [-500ms, 500ms, 308ms, 289ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, max_procs: 2}
upstreams: {count: 7, per_operator: 7, lists: [[0, 1], [2, 3], [4, 5], [6], [6], [6]], latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: gateway_pause, slot: 47, offset: 192.434727ms, duration: 12.292s, targets: [0]}
    - {kind: link_down, slot: 48, offset: 192.765621ms, duration: 392ms, targets: [2]}
