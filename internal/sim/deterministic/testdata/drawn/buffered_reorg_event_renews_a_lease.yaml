description: A proxy releases a reorg event six slots late, while every response stalls.
seed: 15972
first_slot: 281
slot_count: 12
warmup: 4s
request_bound: 3s
chain: {slot_duration: 2s, slots_per_epoch: 32, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {validator_count: 16, cluster_count: 2}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [14ms, 357ms, 500ms, 302ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, max_procs: 2}
upstreams: {count: 3, per_operator: 3, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 288, offset: 1.721s, duration: 14.124s, targets: [0, 1, 2], mode: stream_buffered}
    - {kind: upstream, slot: 289, offset: 482ms, duration: 40.033s, targets: [0, 1, 2], mode: stalled_body}
    - {kind: reorg, slot: 289, offset: 515ms, depth: 3}
    - {kind: reorg, slot: 289, offset: 648ms, depth: 35}
