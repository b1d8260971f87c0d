name: shrunk_seed_752
seed: 752
first_slot: 102
slot_count: 141
warmup: 1s
request_bound: 3s
chain: {slot_duration: 2s, slots_per_epoch: 32, lifecycles: {"0": {deposit_epoch: "0", activation_epoch: "0", exit_epoch: "7"}, "15": {deposit_epoch: "3", activation_epoch: "8", exit_epoch: "18446744073709551615"}}, altair_epoch: "3", fulu_epoch: "3", gloas_epoch: "6", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0.5, late_block_probability: 0.05}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [500ms, 500ms, -500ms, 500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, max_procs: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{clock_offset: -40ms, max_latency: 3s, v1_only: true, sends_head_first: true}]}
subscribers: {definitions: true, groups: [{behavior: reconnecting, count: 1, period: 16.943s, delay: 11.486s}]}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: reorg, slot: 128, depth: 2}
    - {kind: reorg, slot: 179, offset: 106ms, depth: 94, lower_head: true}
    - {kind: sparse_blocks, slot: 180, offset: 616ms, duration: 10.828s, block_interval: 12}
    - {kind: reorg, slot: 180, offset: 1.45s, depth: 11, lower_head: true}
    - {kind: slow_disk, slot: 181, offset: 1.915s, duration: 26.153s, targets: [0], latency: 400ms}
    - {kind: slow_disk, slot: 181, offset: 1.915s, duration: 26.153s, targets: [1], latency: 400ms}
    - {kind: slow_disk, slot: 181, offset: 1.915s, duration: 26.153s, targets: [2], latency: 5ms}
    - {kind: slow_disk, slot: 181, offset: 1.915s, duration: 26.153s, targets: [3], latency: 400ms}
    - {kind: sparse_blocks, slot: 188, offset: 1.056s, duration: 12.71s, block_interval: 5}
    - {kind: sparse_blocks, slot: 194, offset: 733ms, duration: 4.533s}
    - {kind: reorg, slot: 194, offset: 1.005s, depth: 4}
    - {kind: revert, slot: 226, offset: 630ms}
    - {kind: clock_step, slot: 237, offset: 25.136927ms, duration: 1m40.076s, targets: [1], step: -966ms}
    - {kind: upstream, slot: 237, offset: 390ms, duration: 5.394s, targets: [0], mode: lagging, delay: 500ms}
    - {kind: sparse_blocks, slot: 237, offset: 798ms, duration: 4.986s, block_interval: 5}
    - {kind: reorg, slot: 239, offset: 442ms, depth: 49, lower_head: true}
    - {kind: revert, slot: 239, offset: 487ms}
