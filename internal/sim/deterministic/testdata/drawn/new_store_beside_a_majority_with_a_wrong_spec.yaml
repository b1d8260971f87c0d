name: new_store_beside_a_majority_with_a_wrong_spec
seed: 3007
first_slot: 4000003
slot_count: 116
warmup: 1s
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 8, sync_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0, epochs_per_sync_period: 4, payload_committee_size: 1}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [269ms, -500ms, 249ms, 500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, max_procs: 2}
upstreams: {count: 4, per_operator: 4, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 4000036, offset: 5.046s, duration: 3m48.177s, targets: [1, 2, 3], mode: wrong_spec}
    - {kind: corrupt, slot: 4000036, offset: 5.584s, duration: 4.913s, targets: [2]}
    - {kind: standby, slot: 4000108, offset: 11.802s, duration: 50.61s, targets: [2]}
