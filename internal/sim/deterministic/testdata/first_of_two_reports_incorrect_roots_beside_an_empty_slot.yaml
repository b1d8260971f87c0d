name: first_of_two_reports_incorrect_roots_beside_an_empty_slot
seed: 331
first_slot: 16000006
slot_count: 200
warmup: 24s
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 32, lifecycles: {"0": {deposit_epoch: "0", activation_epoch: "0", exit_epoch: "500001"}, "15": {deposit_epoch: "500002", activation_epoch: "500007", exit_epoch: "18446744073709551615"}}, altair_epoch: "500001", fulu_epoch: "500001", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0.5}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [447ms, 327ms, 500ms, -242ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, knows_network: true, max_procs: 2}
upstreams: {count: 2, per_operator: 2, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{clock_offset: 500ms, import_delay: 229ms, max_latency: 3s, missing_endpoints: [header]}, {clock_offset: -500ms, import_delay: 2.299s, max_latency: 3s, zero_sync_distance: true, missing_endpoints: [finality]}]}
time_servers:
    - {error: 0s, request_delay: 2ms, response_delay: 2ms, loss_probability: 0}
subscribers: {definitions: true, groups: [{behavior: stalling, count: 1, period: 1.856s, delay: 17.575s}]}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: wipe, slot: 16000036, offset: 8.093s, duration: 1m8.568s, targets: [1]}
    - {kind: upstream, slot: 16000037, offset: 6.685s, duration: 50.462s, targets: [0], mode: wrong_dependent_root}
    - {kind: sparse_blocks, slot: 16000037, offset: 11.69s, duration: 152ms, block_interval: 5}
