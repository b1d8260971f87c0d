name: only_a_fork_has_blocks_while_probes_fail
seed: 9107638
first_slot: 112
slot_count: 505
warmup: 4s
request_bound: 1s
chain: {slot_duration: 2s, slots_per_epoch: 32, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [187ms, 307ms, -356ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, knows_network: true, max_procs: 2}
upstreams: {count: 4, per_operator: 4, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{clock_offset: 500ms, import_delay: 317ms, max_latency: 1s, zero_sync_distance: true, v1_only: true, sends_head_first: true}, {clock_offset: -500ms, import_delay: 318ms, max_latency: 1s, zero_sync_distance: true}, {clock_offset: 216ms, import_delay: 195ms, max_latency: 1s, v1_only: true, omits_date: true, sends_head_first: true, missing_endpoints: [header]}, {clock_offset: 500ms, max_latency: 1s, omits_date: true, missing_endpoints: [finality]}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: reorg, slot: 146, offset: 1.519s, depth: 72}
    - {kind: upstream, slot: 159, offset: 735ms, targets: [1], mode: minority_fork, depth: 65, probability: 1}
    - {kind: upstream, slot: 609, offset: 1.483s, duration: 10.667s, targets: [0, 1, 2, 3], mode: cut_off, endpoint: header}
    - {kind: sparse_blocks, slot: 610, offset: 740ms, duration: 9.41s, block_interval: 12}
