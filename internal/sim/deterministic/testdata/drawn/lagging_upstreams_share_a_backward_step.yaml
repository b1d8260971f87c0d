name: lagging_upstreams_share_a_backward_step
seed: 9101582
first_slot: 837
slot_count: 24
warmup: 1s
request_bound: 1s
chain: {slot_duration: 2s, slots_per_epoch: 8, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [-500ms, 500ms, 161ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, max_procs: 2}
upstreams: {count: 4, per_operator: 4, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{clock_offset: 500ms, max_latency: 1s, sends_head_first: true}, {clock_offset: -500ms, import_delay: 298ms, max_latency: 1s, zero_sync_distance: true, sends_head_first: true}, {clock_offset: -3ms, import_delay: 155ms, max_latency: 1s}, {clock_offset: -183ms, max_latency: 1s, zero_sync_distance: true, v1_only: true, missing_endpoints: [header]}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 146, offset: 1.713s, targets: [0, 1, 2, 3], mode: restarted, depth: 16}
    - {kind: reorg, slot: 856, offset: 1.458s, depth: 10}
    - {kind: clock_step, slot: 858, offset: 1.00123487s, duration: 34.633s, targets: [0], step: -5s}
