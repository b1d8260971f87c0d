name: slow_clock_follows_a_corruption
seed: 9001354
first_slot: 28
slot_count: 37
warmup: 4s
request_bound: 3s
chain: {slot_duration: 2s, slots_per_epoch: 8, lifecycles: {"0": {deposit_epoch: "0", activation_epoch: "0", exit_epoch: "39"}, "15": {deposit_epoch: "38", activation_epoch: "43", exit_epoch: "18446744073709551615"}}, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "0", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0.5, late_block_probability: 0.05}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [500ms, -500ms, 220ms, 500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, max_procs: 2}
upstreams: {count: 2, per_operator: 2, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{clock_offset: 500ms, import_delay: 47ms, max_latency: 3s, sends_head_first: true}, {clock_offset: 151ms, import_delay: 370ms, max_latency: 3s, sends_head_first: true}]}
time_servers:
    - {error: 0s, request_delay: 15ms, response_delay: 5ms, loss_probability: 0}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: corrupt, slot: 63, offset: 500.424271ms, duration: 156ms, targets: [3]}
    - {kind: reboot, slot: 63, offset: 1.001465662s, duration: 1s, targets: [3]}
    - {kind: clock_step, slot: 64, offset: 372.465662ms, targets: [3], step: -5s}
    - {kind: upstream, slot: 64, offset: 436ms, duration: 2.86s, targets: [1], mode: stream_stalled}
