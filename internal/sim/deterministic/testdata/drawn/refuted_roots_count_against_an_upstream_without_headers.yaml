# All upstreams name each root an epoch early. One follows a fork, so no header can refute its roots.
name: refuted_roots_count_against_an_upstream_without_headers
seed: 15550
first_slot: 535
slot_count: 16
warmup: 4s
request_bound: 3s
chain: {slot_duration: 2s, slots_per_epoch: 8, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [500ms, -93ms, 500ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, knows_network: true, max_procs: 2}
upstreams: {count: 4, per_operator: 4, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{max_latency: 3s}, {clock_offset: -500ms, import_delay: 367ms, max_latency: 3s, zero_sync_distance: true, missing_endpoints: [header]}, {max_latency: 3s}, {clock_offset: 252ms, import_delay: 28ms, max_latency: 3s, sends_head_first: true, missing_endpoints: [header_by_root]}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: reorg, slot: 272, offset: 544ms, depth: 10, lower_head: true}
    - {kind: upstream, slot: 272, offset: 1.117s, targets: [1], mode: minority_fork, depth: 17, probability: 0.3}
    - {kind: upstream, slot: 543, offset: 1.354s, duration: 16.095s, targets: [0, 1, 2, 3], mode: wrong_dependent_root}
    - {kind: sparse_blocks, slot: 543, offset: 1.762s, duration: 15.687s}
    - {kind: reboot, slot: 549, offset: 882ms, duration: 659ms, targets: [2]}
