name: shrunk_seed_632
seed: 632
first_slot: 29
slot_count: 71
warmup: 1s
request_bound: 1s
chain: {slot_duration: 2s, slots_per_epoch: 8, lifecycles: {"0": {deposit_epoch: "0", activation_epoch: "0", exit_epoch: "14"}, "15": {deposit_epoch: "9", activation_epoch: "14", exit_epoch: "18446744073709551615"}}, altair_epoch: "4", fulu_epoch: "5", gloas_epoch: "16", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0.03, late_block_probability: 0.05}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [-500ms, -500ms, 500ms, -121ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, max_procs: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{clock_offset: 500ms, import_delay: 165ms, max_latency: 1s, omits_date: true, sends_head_first: true}]}
subscribers: {definitions: true, groups: [{behavior: stalling, count: 1, period: 11.197s, delay: 9.988s}]}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 84, offset: 524ms, targets: [0], mode: stream_lossy, probability: 0.9}
    - {kind: sparse_blocks, slot: 84, offset: 658ms, duration: 8.725s}
    - {kind: reorg, slot: 88, offset: 389ms, depth: 2, lower_head: true}
    - {kind: standby, slot: 88, offset: 990ms, duration: 26.73s, targets: [2]}
