name: reboot_follows_a_switch_to_another_chain
seed: 7
first_slot: 126
slot_count: 141
warmup: 4s
request_bound: 3s
chain: {slot_duration: 2s, slots_per_epoch: 32, lifecycles: {"0": {deposit_epoch: "0", activation_epoch: "0", exit_epoch: "14"}, "15": {deposit_epoch: "6", activation_epoch: "11", exit_epoch: "18446744073709551615"}}, altair_epoch: "0", fulu_epoch: "7", gloas_epoch: "7", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0.5, late_block_probability: 0.5}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [-169ms, -500ms, 500ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, max_procs: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{clock_offset: 500ms, max_latency: 3s, zero_sync_distance: true, sends_head_first: true}]}
time_servers:
    - {error: 0s, request_delay: 4ms, response_delay: 16ms, loss_probability: 0.1}
    - {error: 0s, request_delay: 6ms, response_delay: 15ms, loss_probability: 0.1}
    - {error: 0s, request_delay: 3ms, response_delay: 10ms, loss_probability: 0.1}
    - {error: 0s, request_delay: 8ms, response_delay: 8ms, loss_probability: 0.1}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: unjustified, slot: 194, offset: 1.054s, duration: 7.465s}
    - {kind: reorg, slot: 212, offset: 1.802s, depth: 3}
    - {kind: revert, slot: 229, offset: 1.928s}
    - {kind: upstream, slot: 260, offset: 1.541s, duration: 1m33.237s, targets: [0], mode: other_chain}
    - {kind: reboot, slot: 261, offset: 11ms, duration: 44ms, targets: [3]}
