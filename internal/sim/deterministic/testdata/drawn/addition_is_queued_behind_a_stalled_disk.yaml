name: addition_is_queued_behind_a_stalled_disk
seed: 9107278
first_slot: 8000895
slot_count: 24
warmup: 4s
request_bound: 1s
chain: {slot_duration: 2s, slots_per_epoch: 16, lifecycles: {"0": {deposit_epoch: "0", activation_epoch: "0", exit_epoch: "500019"}, "15": {deposit_epoch: "500013", activation_epoch: "500018", exit_epoch: "18446744073709551615"}}, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [-479ms, 500ms, 500ms, 500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, knows_network: true, max_procs: 2}
upstreams: {count: 4, per_operator: 4, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{clock_offset: 460ms, max_latency: 1s, zero_sync_distance: true, v1_only: true, sends_head_first: true}, {clock_offset: -1ms, max_latency: 1s, sends_head_first: true}, {clock_offset: 500ms, import_delay: 487ms, max_latency: 1s, v1_only: true}, {clock_offset: 500ms, import_delay: 96ms, max_latency: 1s, omits_date: true, sends_head_first: true}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: reorg, slot: 8000288, offset: 496ms, depth: 18}
    - {kind: reorg, slot: 8000320, offset: 1.401s, depth: 6}
    - {kind: reorg, slot: 8000573, offset: 1.46s, depth: 2}
    - {kind: stalled_disk, slot: 8000913, offset: 2.378122ms, duration: 6.716s, targets: [3]}
    - {kind: remove_validators, slot: 8000915, offset: 69ms, duration: 515ms, targets: [3], validators: ["4", "1", "3"]}
    - {kind: upstream, slot: 8000915, offset: 607ms, duration: 57.084s, targets: [0, 1, 2, 3], mode: minority_fork, depth: 20, probability: 1}
