name: first_of_two_reports_incorrect_roots_in_an_empty_epoch
seed: 9000019
first_slot: 114
slot_count: 235
warmup: 1s
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 32, lifecycles: {"0": {deposit_epoch: "0", activation_epoch: "0", exit_epoch: "26"}, "15": {deposit_epoch: "3", activation_epoch: "8", exit_epoch: "18446744073709551615"}}, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "0", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0.5, late_block_probability: 0.5}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [-500ms, 500ms, -500ms, 500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, max_procs: 2}
upstreams: {count: 2, per_operator: 2, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{clock_offset: 346ms, max_latency: 1s, omits_date: true, missing_endpoints: [header]}, {clock_offset: 62ms, import_delay: 283ms, max_latency: 1s, zero_sync_distance: true, omits_date: true}]}
time_servers:
    - {error: 0s, request_delay: 1ms, response_delay: 16ms, loss_probability: 0}
    - {error: 0s, request_delay: 2ms, response_delay: 7ms, loss_probability: 0.1}
    - {error: 0s, request_delay: 6ms, response_delay: 14ms, loss_probability: 0.1}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 135, offset: 7.688s, duration: 249ms, targets: [0], mode: minority_fork, depth: 65, probability: 0.3}
    - {kind: kill, slot: 135, offset: 7.69s, duration: 3.543s, targets: [2]}
    - {kind: remove_validators, slot: 311, offset: 4.634s, duration: 39.346s, targets: [3], validators: ["1", "2", "8", "2"]}
    - {kind: sparse_blocks, slot: 311, offset: 9.131s, duration: 8m52.03s}
    - {kind: upstream, slot: 337, offset: 5.95s, duration: 6m53.55s, targets: [0], mode: wrong_dependent_root}
