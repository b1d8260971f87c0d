name: fork_in_use_becomes_optimistic
seed: 9107851
first_slot: 52
slot_count: 24
warmup: 1s
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 32, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [500ms, -500ms, -426ms, -327ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, max_procs: 2}
upstreams: {count: 2, per_operator: 2, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{clock_offset: 337ms, max_latency: 1s, zero_sync_distance: true, omits_date: true, sends_head_first: true}, {clock_offset: 439ms, max_latency: 1s}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 64, offset: 158ms, duration: 4m49.12s, targets: [1], mode: minority_fork, depth: 65, probability: 1}
    - {kind: upstream, slot: 70, offset: 4.439s, duration: 4m51.315s, targets: [1], mode: optimistic}
