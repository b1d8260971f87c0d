description: A head event exchanges its roots, and a v1 proposer response names the later one.
seed: 77000032
first_slot: 86
slot_count: 17
warmup: 4s
request_bound: 3s
chain: {slot_duration: 2s, slots_per_epoch: 16, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [500ms, -500ms, 500ms, -73ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, knows_network: true, max_procs: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{clock_offset: 500ms, import_delay: 278ms, max_latency: 3s, zero_sync_distance: true, v1_only: true}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: sparse_blocks, slot: 101, offset: 790ms, duration: 34.613s, block_interval: 12}
    - {kind: upstream, slot: 102, offset: 57ms, duration: 1m13.426s, targets: [0], mode: exchanged_event_roots}
    - {kind: reorg, slot: 102, offset: 1.858s, depth: 24, lower_head: true}
