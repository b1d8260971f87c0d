# The only current upstream has neither events nor headers by root, and moves to a lower head before empty slots.
name: lower_head_without_headers_beside_frozen_upstreams
seed: 50010245
first_slot: 4000896
slot_count: 16
warmup: 24s
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 8, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {validator_count: 16, cluster_count: 2}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [-500ms, 500ms, 500ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, max_procs: 2}
upstreams: {count: 3, per_operator: 3, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{clock_offset: 297ms, import_delay: 168ms, max_latency: 3s, zero_sync_distance: true, v1_only: true, sends_head_first: true, missing_endpoints: [header_by_root]}, {max_latency: 3s}, {max_latency: 3s}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 0, targets: [0], mode: stream_dropped}
    - {kind: upstream, slot: 4000149, offset: 9.046s, targets: [1], mode: frozen}
    - {kind: upstream, slot: 4000815, offset: 3.228s, targets: [2], mode: frozen}
    - {kind: reorg, slot: 4000903, offset: 11.217s, depth: 7, lower_head: true}
    - {kind: sparse_blocks, slot: 4000904, offset: 4.625s, duration: 2m10.654s}
