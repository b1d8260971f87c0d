description: After a restart, a reorg returns to a stored orphaned set's root. The upstream serves only v1 proposers, and no headers by root.
seed: 77000233
first_slot: 178
slot_count: 65
warmup: 1s
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 32, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [-330ms, 500ms, -500ms, 411ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, max_procs: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{clock_offset: 500ms, import_delay: 2.639s, max_latency: 1s, zero_sync_distance: true, v1_only: true, sends_head_first: true, missing_endpoints: [finality, header_by_root]}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 201, offset: 3.397s, duration: 42.326s, targets: [0], mode: early_request_hangs, endpoint: proposer}
    - {kind: reorg, slot: 201, offset: 3.761s, depth: 61}
    - {kind: upstream, slot: 202, offset: 116ms, duration: 7m35.427s, targets: [0], mode: minority_fork, depth: 65, probability: 0.3}
    - {kind: sparse_blocks, slot: 202, offset: 2.897s, duration: 7m32.646s, block_interval: 12}
    - {kind: kill, slot: 224, offset: 1.091s, duration: 53ms, targets: [3]}
