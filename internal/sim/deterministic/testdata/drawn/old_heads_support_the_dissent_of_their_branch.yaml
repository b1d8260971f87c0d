description: Three upstreams stay in empty slots while the first follows a fork. Then one of them passes the boundary.
seed: 78000007
first_slot: 795
slot_count: 28
warmup: 24s
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 8, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "23", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [479ms, -500ms, 500ms, -426ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, knows_network: true, max_procs: 2}
upstreams: {count: 4, per_operator: 4, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{clock_offset: -500ms, max_latency: 1s, zero_sync_distance: true, v1_only: true}, {clock_offset: 500ms, max_latency: 1s, v1_only: true, sends_head_first: true, missing_endpoints: [header_by_root]}, {clock_offset: -500ms, import_delay: 46ms, max_latency: 1s, omits_date: true, sends_head_first: true, missing_endpoints: [header]}, {clock_offset: -500ms, import_delay: 318ms, max_latency: 1s, zero_sync_distance: true, sends_head_first: true, missing_endpoints: [header_by_root]}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: reorg, slot: 731, offset: 9.315s, depth: 5, lower_head: true}
    - {kind: upstream, slot: 806, offset: 5.646s, duration: 2m46.512s, targets: [1, 2, 3], mode: stream_lossy, probability: 0.9}
    - {kind: reorg, slot: 807, offset: 7.034s, depth: 9, lower_head: true}
    - {kind: upstream, slot: 810, offset: 5.107s, duration: 1m35.397s, targets: [1], mode: minority_fork, depth: 2, probability: 1}
    - {kind: sparse_blocks, slot: 812, offset: 1.669s, duration: 1m14.835s}
