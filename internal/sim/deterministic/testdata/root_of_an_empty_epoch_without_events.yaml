name: root_of_an_empty_epoch_without_events
seed: 7300183
first_slot: 3
slot_count: 188
warmup: 24s
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 8, altair_epoch: "4", fulu_epoch: "4", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0.03, late_block_probability: 0.05}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [-500ms, -500ms, -500ms, -480ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, knows_network: true, max_procs: 2}
upstreams: {count: 4, per_operator: 4, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{clock_offset: 195ms, import_delay: 298ms, max_latency: 3s, v1_only: true, sends_head_first: true, missing_endpoints: [finality]}, {clock_offset: 500ms, import_delay: 157ms, max_latency: 3s, zero_sync_distance: true, v1_only: true}, {clock_offset: 500ms, import_delay: 2.758s, max_latency: 3s, zero_sync_distance: true}, {clock_offset: 500ms, import_delay: 868ms, max_latency: 3s, zero_sync_distance: true}]}
subscribers: {definitions: true, groups: [{behavior: stalling, count: 1, period: 646ms, delay: 10.669s}]}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 0, targets: [0, 1, 2, 3], mode: stream_buffered}
    - {kind: reorg, slot: 38, offset: 5.765s, depth: 8}
    - {kind: reorg, slot: 68, offset: 9.023s, depth: 2}
    - {kind: reorg, slot: 105, offset: 5.965s, depth: 11}
    - {kind: upstream, slot: 175, offset: 11.509s, duration: 1m14.198s, targets: [0, 1, 2, 3], mode: optimistic_fork, depth: 17, probability: 0.3}
    - {kind: sparse_blocks, slot: 176, offset: 4.242s, duration: 1m9.465s}
    - {kind: reorg, slot: 181, offset: 3.49s, depth: 6}
