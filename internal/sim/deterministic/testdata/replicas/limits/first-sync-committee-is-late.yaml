description: At the Altair fork, one node has no sync committee 3 s into the first slot.
seed: 261
first_slot: 16000019
slot_count: 14
warmup: 24s
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 32, lifecycles: {"0": {deposit_epoch: "0", activation_epoch: "0", exit_epoch: "500004"}, "15": {deposit_epoch: "500002", activation_epoch: "500007", exit_epoch: "18446744073709551615"}}, altair_epoch: "500001", fulu_epoch: "500001", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
replicas: {enabled: true, gateway_errors: [-500ms], subscribers: [{behavior: reconnecting, count: 1, period: 1.197s, delay: 31.597s}]}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [-500ms, -500ms, -500ms, 500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, knows_network: true, max_procs: 2}
upstreams: {count: 4, per_operator: 4, lists: [[0], [1], [2], [3], [3], [3]], latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{max_latency: 1s}, {max_latency: 1s}, {max_latency: 1s}, {clock_offset: 500ms, import_delay: 280ms, max_latency: 1s, zero_sync_distance: true, v1_only: true}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: kill, slot: 0, targets: [5]}
