name: standby_fires_early_and_stops_before_the_slot
seed: 1006604
first_slot: 63
slot_count: 352
warmup: 4s
request_bound: 3s
chain: {slot_duration: 2s, slots_per_epoch: 16, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [-74ms, 500ms, -500ms, 34ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, max_procs: 2}
upstreams: {count: 3, per_operator: 3, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}]}
time_servers:
    - {error: 0s, request_delay: 2ms, response_delay: 2ms, loss_probability: 0.1}
subscribers: {definitions: true, groups: [{behavior: stalling, count: 1, period: 4.802s, delay: 2m24.524s}]}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: standby, slot: 374, offset: 1.752s, duration: 46.226s, targets: [1]}
    - {kind: time_server_error, slot: 383, offset: 1.638s, duration: 1m17.783s, targets: [0], step: 400ms}
