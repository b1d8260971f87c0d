# A silent reorg takes the healthy upstream back to its former head, which makes it inconsistent. The other has forked.
name: upstream_that_returns_to_a_head_still_opposes_a_fork
seed: 50010311
first_slot: 918
slot_count: 17
warmup: 1s
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 8, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {validator_count: 16, cluster_count: 2}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [500ms, -500ms, 309ms, 500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, max_procs: 2}
upstreams: {count: 4, per_operator: 4, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 0, targets: [0], mode: stream_dropped}
    - {kind: upstream_down, slot: 495, offset: 8.614s, targets: [1, 2]}
    - {kind: upstream, slot: 934, offset: 7.415s, duration: 1m30.137s, targets: [3], mode: minority_fork, depth: 17, probability: 1}
    - {kind: reorg, slot: 934, offset: 8.754s, depth: 1, lower_head: true}
