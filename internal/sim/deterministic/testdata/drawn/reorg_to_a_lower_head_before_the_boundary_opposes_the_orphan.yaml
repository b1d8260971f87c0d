# In empty epochs, the only healthy upstream leaves the last block, which two of four keep.
name: reorg_to_a_lower_head_before_the_boundary_opposes_the_orphan
seed: 15127
first_slot: 466
slot_count: 17
warmup: 1s
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 16, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [82ms, 474ms, 500ms, 500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, knows_network: true, max_procs: 2}
upstreams: {count: 4, per_operator: 4, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{max_latency: 1s}, {max_latency: 1s}, {max_latency: 1s}, {max_latency: 1s}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 124, offset: 11.716s, targets: [2], mode: syncing}
    - {kind: upstream, slot: 460, offset: 2.172s, duration: 5m20.731s, targets: [0, 3], mode: restarted, depth: 32}
    - {kind: sparse_blocks, slot: 460, offset: 6.89s, duration: 5m16.013s}
    - {kind: reorg, slot: 480, offset: 9.468s, depth: 3, lower_head: true}
