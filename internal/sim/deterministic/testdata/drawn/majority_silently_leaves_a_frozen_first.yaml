description: Three of four upstreams silently return to an ancestor in empty slots, and the first is frozen.
seed: 141020103
first_slot: 149
slot_count: 22
warmup: 24s
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 32, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0.5, late_block_probability: 0.5}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [500ms, -500ms, -500ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, knows_network: true, max_procs: 2}
upstreams: {count: 4, per_operator: 4, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{max_latency: 1s}, {max_latency: 1s}, {max_latency: 1s}, {max_latency: 1s}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 153, offset: 8.727s, duration: 176ms, targets: [3], mode: stream_lossy, probability: 0.5}
    - {kind: reorg, slot: 153, offset: 8.767s, depth: 59}
    - {kind: upstream, slot: 153, offset: 11.527s, duration: 3m19.984s, targets: [1, 2, 3], mode: stream_stalled}
    - {kind: sparse_blocks, slot: 155, offset: 9.429s, duration: 5m55.421s, block_interval: 5}
    - {kind: upstream, slot: 168, offset: 6.303s, duration: 2m20.516s, targets: [0], mode: frozen}
    - {kind: sparse_blocks, slot: 168, offset: 6.417s, duration: 2m20.402s, block_interval: 12}
    - {kind: reorg, slot: 168, offset: 9.975s, depth: 3}
