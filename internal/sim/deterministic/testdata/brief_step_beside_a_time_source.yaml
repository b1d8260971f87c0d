name: brief_step_beside_a_time_source
seed: 64
first_slot: 529
slot_count: 24
warmup: 4s
request_bound: 1s
chain: {slot_duration: 2s, slots_per_epoch: 16, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [500ms, -500ms, 295ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, knows_network: true, max_procs: 2}
upstreams: {count: 2, per_operator: 2, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{clock_offset: -500ms, max_latency: 1s, zero_sync_distance: true, omits_date: true, missing_endpoints: [header]}, {clock_offset: 401ms, max_latency: 1s}]}
time_servers:
    - {error: 0s, request_delay: 11ms, response_delay: 10ms, loss_probability: 0.1}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: time_server_error, slot: 376, offset: 1.294s, duration: 8.446s, targets: [0], step: -400ms}
    - {kind: clock_step, slot: 548, offset: 1.565s, duration: 57ms, targets: [0], step: 1.2s}
