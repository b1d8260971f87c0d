# A reorg goes to a lower head while the stream of one upstream keeps closing, and another lags.
name: majority_at_a_lower_head_is_no_replay
seed: 50010173
first_slot: 276
slot_count: 16
warmup: 24s
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 16, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {validator_count: 16, cluster_count: 2}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [309ms, 144ms, 500ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, knows_network: true, max_procs: 2}
upstreams: {count: 3, per_operator: 3, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{max_latency: 3s}, {clock_offset: -500ms, import_delay: 132ms, max_latency: 3s, sends_head_first: true, missing_endpoints: [header_by_root]}, {max_latency: 3s}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 281, offset: 1.798s, duration: 6m13.732s, targets: [2], mode: lagging, delay: 1m0s}
    - {kind: upstream, slot: 287, offset: 11.88s, duration: 43.581s, targets: [1], mode: stream_dropped}
    - {kind: sparse_blocks, slot: 288, offset: 9.395s, duration: 4m42.135s, block_interval: 5}
    - {kind: reorg, slot: 289, offset: 776ms, depth: 19, lower_head: true}
