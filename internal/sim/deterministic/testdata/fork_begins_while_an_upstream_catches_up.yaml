name: fork_begins_while_an_upstream_catches_up
seed: 9106509
first_slot: 973
slot_count: 24
warmup: 1s
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 8, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [126ms, -500ms, 263ms, 500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, knows_network: true, max_procs: 2}
upstreams: {count: 3, per_operator: 3, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{clock_offset: 200ms, import_delay: 271ms, max_latency: 3s, v1_only: true, missing_endpoints: [header]}, {clock_offset: -500ms, max_latency: 3s}, {clock_offset: 387ms, import_delay: 281ms, max_latency: 3s}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 423, offset: 11.415s, targets: [1], mode: restarted, depth: 16}
    - {kind: upstream, slot: 518, offset: 11.139s, targets: [2], mode: old_branch, delay: 6s}
    - {kind: reorg, slot: 992, offset: 7.022s, depth: 3}
    - {kind: upstream, slot: 992, offset: 10.565s, duration: 2m19.696s, targets: [0, 1], mode: minority_fork, depth: 10, probability: 1}
