name: standby_runs_inside_the_slot_of_a_kill
seed: 1
first_slot: 100
slot_count: 24
warmup: 1s
request_bound: 1s
chain: {slot_duration: 2s, slots_per_epoch: 8, lifecycles: {"0": {deposit_epoch: "0", activation_epoch: "0", exit_epoch: "9"}, "15": {deposit_epoch: "5", activation_epoch: "10", exit_epoch: "18446744073709551615"}}, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0.03, late_block_probability: 0.5}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [-500ms, -281ms, 500ms, 170ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, max_procs: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{clock_offset: 242ms, max_latency: 1s, zero_sync_distance: true, omits_date: true, sends_head_first: true}]}
time_servers:
    - {error: 0s, request_delay: 5ms, response_delay: 3ms, loss_probability: 0.1}
    - {error: 0s, request_delay: 3ms, response_delay: 2ms, loss_probability: 0.1}
    - {error: 0s, request_delay: 2ms, response_delay: 3ms, loss_probability: 0}
    - {error: 0s, request_delay: 13ms, response_delay: 12ms, loss_probability: 0}
subscribers: {definitions: true, groups: [{behavior: stalling, count: 1, period: 980ms, delay: 1m22.223s}]}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: standby, slot: 110, offset: 667.870691ms, duration: 839ms, targets: [1]}
