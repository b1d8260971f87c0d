name: most_balancers_have_a_backend_on_a_reverted_reorg
seed: 9105575
first_slot: 168
slot_count: 28
warmup: 1s
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 32, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [-500ms, 188ms, 500ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, knows_network: true, max_procs: 2}
upstreams: {count: 4, per_operator: 4, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{clock_offset: -500ms, max_latency: 1s, zero_sync_distance: true, v1_only: true}, {clock_offset: -500ms, import_delay: 2.553s, max_latency: 1s, omits_date: true, missing_endpoints: [header]}, {clock_offset: 433ms, max_latency: 1s}, {clock_offset: -134ms, import_delay: 22ms, max_latency: 1s, zero_sync_distance: true, omits_date: true}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: reorg, slot: 169, offset: 5.145s, depth: 21}
    - {kind: upstream, slot: 169, offset: 6.39s, targets: [0, 2, 3], mode: syncing, backend: 1}
    - {kind: revert, slot: 169, offset: 9.975s}
