description: The first of four upstreams names the root of the previous boundary, and a reorg then empties the epoch.
seed: 100799
first_slot: 30
slot_count: 330
warmup: 1s
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 8, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [-500ms, -500ms, 500ms, 500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, knows_network: true, max_procs: 2}
upstreams: {count: 4, per_operator: 4, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{max_latency: 1s}, {max_latency: 1s}, {max_latency: 1s}, {max_latency: 1s}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: reorg, slot: 319, offset: 2.53s, depth: 1}
    - {kind: sparse_blocks, slot: 319, offset: 10.881s, duration: 3m5.076s}
    - {kind: standby, slot: 340, offset: 353ms, duration: 1m43.64s, targets: [3]}
    - {kind: sparse_blocks, slot: 340, offset: 1.847s, duration: 1m14.569s, block_interval: 5}
    - {kind: upstream, slot: 340, offset: 3.359s, duration: 3m22.829s, targets: [0], mode: wrong_dependent_root}
    - {kind: reorg, slot: 340, offset: 6.224s, depth: 14}
    - {kind: reorg, slot: 343, offset: 10.266s, depth: 9}
    - {kind: revert, slot: 344, offset: 3.897s}
