name: standby_follows_a_commit_ahead
seed: 5174
first_slot: 112
slot_count: 89
warmup: 4s
request_bound: 3s
chain: {slot_duration: 2s, slots_per_epoch: 32, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [-500ms, 500ms, 500ms, 500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, commit_lead: 900ms, max_procs: 2}
upstreams: {count: 4, per_operator: 4, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}]}
time_servers:
    - {error: 0s, request_delay: 4ms, response_delay: 14ms, loss_probability: 0}
    - {error: 0s, request_delay: 13ms, response_delay: 15ms, loss_probability: 0}
    - {error: 0s, request_delay: 8ms, response_delay: 7ms, loss_probability: 0.1}
    - {error: 0s, request_delay: 8ms, response_delay: 12ms, loss_probability: 0}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: standby, slot: 198, offset: 185.728µs, duration: 1.467s, targets: [0]}
