name: shrunk_seed_7300731
seed: 7300731
first_slot: 55
slot_count: 113
warmup: 24s
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 16, lifecycles: {"0": {deposit_epoch: "0", activation_epoch: "0", exit_epoch: "15"}, "15": {deposit_epoch: "6", activation_epoch: "11", exit_epoch: "18446744073709551615"}}, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "9", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0.5, late_block_probability: 0.5}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [500ms, 500ms, -280ms, 48ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, max_procs: 2}
upstreams: {count: 2, per_operator: 2, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{clock_offset: -30ms, import_delay: 561ms, max_latency: 3s, zero_sync_distance: true, sends_head_first: true}, {clock_offset: 500ms, max_latency: 3s, zero_sync_distance: true, v1_only: true, omits_date: true}]}
subscribers: {definitions: true, groups: [{behavior: stalling, count: 1, period: 20.062s, delay: 33.559s}]}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: reorg, slot: 72, offset: 5.522s, depth: 2}
    - {kind: standby, slot: 75, offset: 2.698758ms, duration: 1m10.169s, targets: [0]}
    - {kind: standby, slot: 75, offset: 782.920811ms, duration: 1m10.169s, targets: [2]}
    - {kind: standby, slot: 133, offset: 2.316471ms, duration: 6m20.417s, targets: [0]}
    - {kind: standby, slot: 133, offset: 453.249383ms, duration: 6m20.417s, targets: [3]}
    - {kind: standby, slot: 133, offset: 781.447003ms, duration: 6m20.417s, targets: [2]}
    - {kind: upstream, slot: 134, offset: 135ms, duration: 1.277s, targets: [1], mode: wrong_spec}
    - {kind: upstream, slot: 143, offset: 10.88s, duration: 7m12.687s, targets: [1], mode: minority_fork, depth: 33, probability: 1, backend: 1}
