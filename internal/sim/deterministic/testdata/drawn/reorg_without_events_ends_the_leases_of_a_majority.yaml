description: All three streams are silent during a reorg, and one upstream's probe shows it first.
seed: 134
first_slot: 770
slot_count: 9
warmup: 24s
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 16, lifecycles: {"0": {deposit_epoch: "0", activation_epoch: "0", exit_epoch: "62"}, "15": {deposit_epoch: "22", activation_epoch: "27", exit_epoch: "18446744073709551615"}}, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "26", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0.03, late_block_probability: 0.05}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [263ms, 500ms, 117ms, 500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, knows_network: true, max_procs: 2}
upstreams: {count: 3, per_operator: 3, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{clock_offset: -500ms, max_latency: 3s, v1_only: true, omits_date: true}, {clock_offset: 292ms, max_latency: 3s, omits_date: true, sends_head_first: true}, {clock_offset: -500ms, max_latency: 3s, zero_sync_distance: true, sends_head_first: true}]}
subscribers: {definitions: true, groups: [{behavior: reconnecting, count: 1, period: 1.18s, delay: 20.908s}]}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 608, targets: [0, 1, 2], mode: stream_stalled}
    - {kind: sparse_blocks, slot: 775, offset: 5.265s, duration: 36s}
    - {kind: reorg, slot: 775, offset: 6.67s, depth: 9}
