seed: 10271
first_slot: 863
slot_count: 20
warmup: 1s
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 8, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [500ms, -500ms, 354ms, 500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, knows_network: true, max_procs: 2}
upstreams: {count: 4, per_operator: 4, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{clock_offset: 500ms, max_latency: 3s, zero_sync_distance: true, v1_only: true, omits_date: true, sends_head_first: true, missing_endpoints: [header]}, {max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 0, targets: [1, 2, 3], mode: wrong_clock, step: 4h0m0s}
    - {kind: sparse_blocks, slot: 874, offset: 1.108s, duration: 1m28.61s}
    - {kind: reboot, slot: 875, offset: 8.927s, duration: 30ms, targets: [2]}
