name: incorrect_root_becomes_the_root_of_an_empty_epoch
seed: 9105746
first_slot: 883
slot_count: 24
warmup: 4s
request_bound: 3s
chain: {slot_duration: 2s, slots_per_epoch: 8, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [-500ms, 500ms, -500ms, 500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, max_procs: 2}
upstreams: {count: 2, per_operator: 2, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{clock_offset: -500ms, import_delay: 190ms, max_latency: 3s, missing_endpoints: [header]}, {clock_offset: -500ms, max_latency: 3s, zero_sync_distance: true}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: sparse_blocks, slot: 879, offset: 840ms, duration: 15.778s}
    - {kind: upstream, slot: 898, offset: 972ms, duration: 7.928s, targets: [0], mode: wrong_dependent_root}
    - {kind: reorg, slot: 898, offset: 1.363s, depth: 12}
    - {kind: revert, slot: 903, offset: 1.601s}
