name: buffered_stream_delivers_an_old_reorg
seed: 6409
first_slot: 62
slot_count: 32
warmup: 24s
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 16, sync_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0, epochs_per_sync_period: 4, payload_committee_size: 1}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [500ms, 500ms, 500ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, max_procs: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{clock_offset: -500ms, import_delay: 2.589s, max_latency: 3s, zero_sync_distance: true, missing_endpoints: [header]}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 77, offset: 2.469s, duration: 1m2.49s, targets: [0], mode: stream_buffered, backend: 1}
    - {kind: reorg, slot: 77, offset: 2.67s, depth: 15, lower_head: true}
    - {kind: revert, slot: 77, offset: 7.268s}
    - {kind: reorg, slot: 80, offset: 1.36s, depth: 1}
