description: A standby starts beside an upstream that names incorrect roots and refuses headers by root.
seed: 61000824
first_slot: 596
slot_count: 18
warmup: 1s
request_bound: 1s
chain: {slot_duration: 2s, slots_per_epoch: 8, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [263ms, 4ms, -500ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, knows_network: true, max_procs: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{clock_offset: -500ms, import_delay: 222ms, max_latency: 1s, zero_sync_distance: true, sends_head_first: true, missing_endpoints: [header_by_root]}]}
time_servers:
    - {error: 0s, request_delay: 4ms, response_delay: 9ms, loss_probability: 0}
    - {error: 0s, request_delay: 6ms, response_delay: 1ms, loss_probability: 0}
    - {error: 0s, request_delay: 10ms, response_delay: 17ms, loss_probability: 0}
    - {error: 0s, request_delay: 6ms, response_delay: 10ms, loss_probability: 0.1}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 604, offset: 1.269s, duration: 21.511s, targets: [0], mode: wrong_dependent_root}
    - {kind: standby, slot: 607, offset: 819ms, duration: 19.375s, targets: [1]}
