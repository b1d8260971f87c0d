name: fork_of_an_empty_epoch_ends_without_an_event
seed: 9104247
first_slot: 930
slot_count: 24
warmup: 24s
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 32, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [500ms, -212ms, -107ms, 394ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, knows_network: true, max_procs: 2}
upstreams: {count: 4, per_operator: 4, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{clock_offset: 500ms, max_latency: 1s, zero_sync_distance: true, sends_head_first: true, missing_endpoints: [header]}, {clock_offset: 500ms, import_delay: 1.376s, max_latency: 1s}, {clock_offset: -500ms, max_latency: 1s, zero_sync_distance: true, v1_only: true, sends_head_first: true, missing_endpoints: [header]}, {clock_offset: 80ms, max_latency: 1s, sends_head_first: true}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 841, offset: 9.916s, targets: [3], mode: stream_lossy, probability: 0.9}
    - {kind: upstream, slot: 883, offset: 7.986s, duration: 12m45.488s, targets: [3], mode: minority_fork, depth: 40, probability: 1}
    - {kind: sparse_blocks, slot: 884, offset: 198ms, duration: 13m48.915s}
