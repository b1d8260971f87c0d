# An optimistic upstream is 8 slots ahead of the healthy one, and two others replay an orphan.
name: equally_old_head_opposes_a_replayed_orphan
seed: 2735
first_slot: 100
slot_count: 17
warmup: 24s
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 32, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {validator_count: 16, cluster_count: 2}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [181ms, -500ms, -270ms, 388ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, max_procs: 2}
upstreams: {count: 4, per_operator: 4, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{max_latency: 1s}, {clock_offset: -500ms, import_delay: 863ms, max_latency: 1s, zero_sync_distance: true, sends_head_first: true}, {max_latency: 1s}, {max_latency: 1s}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 0, targets: [0], mode: brief_optimistic, delay: 400ms}
    - {kind: sparse_blocks, slot: 108, offset: 9.998s, duration: 27.698s, block_interval: 12}
    - {kind: upstream, slot: 110, offset: 2.227s, duration: 1m9.252s, targets: [0], mode: optimistic}
    - {kind: reboot, slot: 113, offset: 910ms, duration: 3.879s, targets: [1]}
    - {kind: sparse_blocks, slot: 113, offset: 9.693s, duration: 25.786s, block_interval: 5}
    - {kind: reorg, slot: 113, offset: 11.051s, depth: 51, lower_head: true}
    - {kind: upstream, slot: 114, offset: 3.389s, duration: 4m11.075s, targets: [2, 3], mode: restarted, depth: 5}
