name: balancer_pairs_v1_proposers_with_a_lagging_backend
seed: 1144
first_slot: 16000025
slot_count: 94
warmup: 4s
request_bound: 3s
chain: {slot_duration: 2s, slots_per_epoch: 32, sync_committee_size: 3, empty_slot_probability: 0, late_block_probability: 0, epochs_per_sync_period: 4, payload_committee_size: 1}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [-153ms, -109ms, 500ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, max_procs: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{clock_offset: -500ms, import_delay: 228ms, max_latency: 3s, v1_only: true}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 0, targets: [0], mode: stream_dropped}
    - {kind: upstream, slot: 16000111, offset: 504ms, duration: 14.846s, targets: [0], mode: lagging, backend: 1, delay: 4s}
    - {kind: reorg, slot: 16000114, offset: 443ms, depth: 52}
