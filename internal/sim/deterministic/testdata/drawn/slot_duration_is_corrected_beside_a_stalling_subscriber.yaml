name: slot_duration_is_corrected_beside_a_stalling_subscriber
seed: 2005364
first_slot: 2
slot_count: 16
warmup: 4s
request_bound: 3s
chain: {slot_duration: 2s, slots_per_epoch: 32, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0.5, late_block_probability: 0.05}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [500ms, -500ms, -273ms, 42ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, max_procs: 2}
upstreams: {count: 3, per_operator: 3, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{max_latency: 3s}, {max_latency: 3s}, {clock_offset: 500ms, import_delay: 61ms, max_latency: 3s, zero_sync_distance: true, missing_endpoints: [header]}]}
time_servers:
    - {error: 0s, request_delay: 17ms, response_delay: 3ms, loss_probability: 0}
    - {error: 0s, request_delay: 1ms, response_delay: 15ms, loss_probability: 0.1}
    - {error: 0s, request_delay: 2ms, response_delay: 9ms, loss_probability: 0}
subscribers: {definitions: true, groups: [{behavior: stalling, count: 1, period: 5.152s, delay: 1.882s}]}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 0, duration: 1m20.943s, targets: [0], mode: other_chain}
    - {kind: upstream, slot: 0, duration: 35.574s, targets: [2], mode: wrong_spec}
