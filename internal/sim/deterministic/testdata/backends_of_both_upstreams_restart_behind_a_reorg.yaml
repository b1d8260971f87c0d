name: backends_of_both_upstreams_restart_behind_a_reorg
seed: 7500018
first_slot: 4
slot_count: 188
warmup: 1s
request_bound: 3s
chain: {slot_duration: 2s, slots_per_epoch: 32, lifecycles: {"0": {deposit_epoch: "0", activation_epoch: "0", exit_epoch: "6"}, "15": {deposit_epoch: "2", activation_epoch: "7", exit_epoch: "18446744073709551615"}}, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "3", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [-500ms, 500ms, 500ms, -428ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, knows_network: true, max_procs: 2}
upstreams: {count: 2, per_operator: 2, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{clock_offset: 500ms, max_latency: 3s, v1_only: true, sends_head_first: true}, {clock_offset: 500ms, import_delay: 3ms, max_latency: 3s, v1_only: true, omits_date: true}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 50, offset: 784ms, targets: [1], mode: slow, backend: 1, delay: 900ms}
    - {kind: reboot, slot: 50, offset: 1.335658292s, duration: 1.45s, targets: [3]}
    - {kind: upstream, slot: 66, offset: 1.776s, duration: 12.841s, targets: [1], mode: restarted, depth: 5}
    - {kind: reorg, slot: 151, offset: 687ms, depth: 25}
    - {kind: upstream, slot: 184, offset: 1.484s, duration: 19.606s, targets: [0, 1], mode: restarted, depth: 64, backend: 1}
