# After a restart, one backend of the only upstream names each root an epoch early. It serves no header.
name: untested_root_of_an_inconsistent_upstream
seed: 15641
first_slot: 664
slot_count: 73
warmup: 24s
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 16, lifecycles: {"0": {deposit_epoch: "0", activation_epoch: "0", exit_epoch: "30"}, "15": {deposit_epoch: "17", activation_epoch: "22", exit_epoch: "18446744073709551615"}}, altair_epoch: "0", fulu_epoch: "47", gloas_epoch: "47", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0.03, late_block_probability: 0.05}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [-175ms, 364ms, -151ms, 133ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, max_procs: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{clock_offset: -348ms, import_delay: 1.237s, max_latency: 1s, omits_date: true, sends_head_first: true, missing_endpoints: [header]}]}
subscribers: {definitions: true, groups: [{behavior: stalling, count: 1, period: 52.48s, delay: 7.486s}]}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: reorg, slot: 58, offset: 4.252s, depth: 28}
    - {kind: reorg, slot: 130, offset: 6.041s, depth: 20}
    - {kind: reorg, slot: 195, offset: 138ms, depth: 40}
    - {kind: reorg, slot: 271, offset: 11.107s, depth: 3}
    - {kind: reorg, slot: 468, offset: 9.41s, depth: 22}
    - {kind: reorg, slot: 673, offset: 8.459s, depth: 3}
    - {kind: upstream, slot: 736, offset: 714ms, duration: 28.317s, targets: [0], mode: wrong_dependent_root, backend: 1}
    - {kind: kill, slot: 736, offset: 2.896s, duration: 77ms, targets: [0]}
    - {kind: kill, slot: 736, offset: 2.896s, duration: 77ms, targets: [1]}
    - {kind: kill, slot: 736, offset: 2.896s, duration: 77ms, targets: [2]}
    - {kind: kill, slot: 736, offset: 2.896s, duration: 77ms, targets: [3]}
