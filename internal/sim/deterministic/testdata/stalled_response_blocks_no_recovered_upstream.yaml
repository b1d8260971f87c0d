description: One response of the only upstream that recovers has stalled after its first rows.
name: stalled_response_blocks_no_recovered_upstream
seed: 1742
first_slot: 8000002
slot_count: 32
warmup: 1s
request_bound: 1s
chain: {slot_duration: 2s, slots_per_epoch: 16, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {validator_count: 16, cluster_count: 2}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [500ms, -500ms, 500ms, -426ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, knows_network: true, max_procs: 2}
upstreams: {count: 4, per_operator: 4, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{max_latency: 1s}, {max_latency: 1s}, {max_latency: 1s}, {max_latency: 1s}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: sparse_blocks, slot: 8000010, offset: 1.667s, duration: 15.716s}
    - {kind: upstream, slot: 8000012, offset: 434ms, duration: 1m34.244s, targets: [0, 2, 3], mode: stalled_body}
    - {kind: upstream, slot: 8000016, offset: 1.794s, duration: 11.881s, targets: [1], mode: stalled_body}
