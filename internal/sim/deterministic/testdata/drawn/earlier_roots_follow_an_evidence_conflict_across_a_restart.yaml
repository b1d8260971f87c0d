# The only upstream starts to report each root an epoch early, and the node restarts during the evidence conflict.
name: earlier_roots_follow_an_evidence_conflict_across_a_restart
seed: 15121
first_slot: 1013
slot_count: 25
warmup: 24s
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 32, lifecycles: {"0": {deposit_epoch: "0", activation_epoch: "0", exit_epoch: "27"}, "15": {deposit_epoch: "15", activation_epoch: "20", exit_epoch: "18446744073709551615"}}, altair_epoch: "0", fulu_epoch: "20", gloas_epoch: "20", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [-355ms, -500ms, 35ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, commit_lead: 10ms, max_procs: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{clock_offset: -302ms, max_latency: 3s, v1_only: true, missing_endpoints: [header]}]}
subscribers: {definitions: true, groups: [{behavior: stalling, count: 1, period: 4.626s, delay: 8.709s}]}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: reorg, slot: 741, offset: 2.786s, depth: 39, lower_head: true}
    - {kind: reorg, slot: 842, offset: 3.556s, depth: 75}
    - {kind: upstream, slot: 1010, offset: 3.679s, duration: 7m53.353s, targets: [0], mode: lagging, backend: 1, delay: 5m36s}
    - {kind: upstream, slot: 1036, offset: 4.772s, duration: 51.393s, targets: [0], mode: wrong_dependent_root}
    - {kind: kill, slot: 1037, offset: 856.941993ms, duration: 26ms, targets: [0]}
    - {kind: kill, slot: 1037, offset: 1.00295619s, duration: 26ms, targets: [3]}
