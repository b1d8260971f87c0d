name: flagged_majority_returns_beside_a_fork_in_use
seed: 9106132
first_slot: 237
slot_count: 24
warmup: 4s
request_bound: 3s
chain: {slot_duration: 2s, slots_per_epoch: 32, lifecycles: {"0": {deposit_epoch: "0", activation_epoch: "0", exit_epoch: "17"}, "15": {deposit_epoch: "8", activation_epoch: "13", exit_epoch: "18446744073709551615"}}, altair_epoch: "0", fulu_epoch: "18", gloas_epoch: "18", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0.03, late_block_probability: 0.05}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [-500ms, -500ms, -285ms, 296ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, knows_network: true, max_procs: 2}
upstreams: {count: 3, per_operator: 3, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{clock_offset: 500ms, max_latency: 3s, zero_sync_distance: true}, {clock_offset: -500ms, max_latency: 3s, zero_sync_distance: true, missing_endpoints: [finality]}, {clock_offset: -500ms, max_latency: 3s, v1_only: true}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 0, targets: [0, 1, 2], mode: brief_optimistic, delay: 400ms}
    - {kind: upstream, slot: 213, offset: 585ms, targets: [0], mode: minority_fork, depth: 65, probability: 0.3}
    - {kind: reorg, slot: 244, offset: 772ms, depth: 54, lower_head: true}
    - {kind: revert, slot: 257, offset: 480ms}
