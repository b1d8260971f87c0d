name: shrunk_seed_799
seed: 799
first_slot: 106
slot_count: 84
warmup: 1s
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 32, lifecycles: {"0": {deposit_epoch: "0", activation_epoch: "0", exit_epoch: "9"}, "15": {deposit_epoch: "5", activation_epoch: "10", exit_epoch: "18446744073709551615"}}, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0.03, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [-500ms, 500ms, 500ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, max_procs: 2}
upstreams: {count: 4, per_operator: 4, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{max_latency: 1s}, {clock_offset: -500ms, max_latency: 1s, zero_sync_distance: true, v1_only: true}, {clock_offset: -275ms, import_delay: 2.31s, max_latency: 1s, zero_sync_distance: true}, {clock_offset: -500ms, import_delay: 256ms, max_latency: 1s}]}
subscribers: {definitions: true, groups: [{behavior: reconnecting, count: 1, period: 494ms, delay: 9m45.809s}]}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: pause, slot: 112, offset: 994.648818ms, duration: 54ms, targets: [3]}
    - {kind: pause, slot: 112, offset: 995.059583ms, duration: 54ms, targets: [0]}
    - {kind: upstream, slot: 112, offset: 3.228s, duration: 99ms, targets: [2], mode: restarted, depth: 5}
    - {kind: reorg, slot: 112, offset: 3.287s, depth: 50}
    - {kind: sparse_blocks, slot: 112, offset: 5.791s, duration: 221ms}
    - {kind: kill, slot: 112, offset: 6.682s, duration: 13ms, targets: [1]}
    - {kind: slow_disk, slot: 112, offset: 7.75s, duration: 2.531s, targets: [0], latency: 400ms}
    - {kind: slow_disk, slot: 112, offset: 7.75s, duration: 2.531s, targets: [1], latency: 50ms}
    - {kind: slow_disk, slot: 112, offset: 7.75s, duration: 2.531s, targets: [2], latency: 400ms}
    - {kind: slow_disk, slot: 112, offset: 7.75s, duration: 2.531s, targets: [3], latency: 400ms}
    - {kind: sparse_blocks, slot: 128, offset: 603ms, duration: 262ms, block_interval: 5}
    - {kind: reorg, slot: 142, offset: 6.329s, depth: 2}
    - {kind: terminate, slot: 142, offset: 8.468458912s, duration: 7m3.681s, targets: [3]}
    - {kind: slow_disk, slot: 142, offset: 10.759s, duration: 35.65s, targets: [2], latency: 50ms}
    - {kind: upstream, slot: 143, offset: 9ms, duration: 8.098s, targets: [3], mode: restarted, depth: 5}
    - {kind: reorg, slot: 146, offset: 1.985s, depth: 93}
    - {kind: revert, slot: 171, offset: 4.766s}
    - {kind: stalled_disk, slot: 184, offset: 1.8s, duration: 123ms, targets: [2]}
    - {kind: upstream, slot: 185, offset: 7.403s, duration: 8m53.764s, targets: [0, 1, 2, 3], mode: restarted, depth: 64, backend: 1}
    - {kind: wipe, slot: 186, offset: 9.312s, duration: 159ms, targets: [2]}
