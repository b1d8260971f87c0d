name: future_head_announces_a_reorg
seed: 9106023
first_slot: 132
slot_count: 24
warmup: 24s
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 16, lifecycles: {"0": {deposit_epoch: "0", activation_epoch: "0", exit_epoch: "50"}, "15": {deposit_epoch: "5", activation_epoch: "10", exit_epoch: "18446744073709551615"}}, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0.03, late_block_probability: 0.05}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [-500ms, -245ms, -500ms, 161ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, knows_network: true, max_procs: 2}
upstreams: {count: 4, per_operator: 4, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{clock_offset: 500ms, import_delay: 242ms, max_latency: 1s, zero_sync_distance: true, v1_only: true, sends_head_first: true}, {clock_offset: -500ms, import_delay: 92ms, max_latency: 1s, zero_sync_distance: true, missing_endpoints: [finality]}, {clock_offset: -500ms, import_delay: 175ms, max_latency: 1s, zero_sync_distance: true, omits_date: true, sends_head_first: true, missing_endpoints: [finality]}, {clock_offset: -49ms, import_delay: 134ms, max_latency: 1s, zero_sync_distance: true, sends_head_first: true}]}
time_servers:
    - {error: 0s, request_delay: 1ms, response_delay: 2ms, loss_probability: 0}
    - {error: 0s, request_delay: 2ms, response_delay: 11ms, loss_probability: 0}
    - {error: 0s, request_delay: 4ms, response_delay: 3ms, loss_probability: 0}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: sparse_blocks, slot: 147, offset: 9.847s, duration: 778ms, block_interval: 12}
    - {kind: upstream, slot: 148, offset: 2.171s, duration: 2m20.665s, targets: [0, 1, 2, 3], mode: future_head, depth: 3}
    - {kind: kill, slot: 148, offset: 4.002894112s, duration: 809ms, targets: [1]}
    - {kind: kill, slot: 148, offset: 4.002903926s, duration: 809ms, targets: [2]}
    - {kind: upstream, slot: 148, offset: 5.128s, duration: 46.323s, targets: [0, 1, 2, 3], mode: frozen}
    - {kind: reorg, slot: 148, offset: 6.281s, depth: 6}
