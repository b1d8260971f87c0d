# A lagging upstream and a lagging backend hold an orphan beside a healthy upstream without a stream.
name: lagging_upstreams_are_no_final_majority
seed: 10309
first_slot: 16000950
slot_count: 16
warmup: 24s
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 32, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [500ms, -500ms, -462ms, 500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, max_procs: 2}
upstreams: {count: 3, per_operator: 3, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{max_latency: 1s}, {clock_offset: 265ms, import_delay: 44ms, max_latency: 1s, zero_sync_distance: true, v1_only: true, sends_head_first: true, missing_endpoints: [header_by_root]}, {max_latency: 1s}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 16000663, offset: 2.609s, targets: [2], mode: lagging, delay: 5m36s}
    - {kind: upstream, slot: 16000663, offset: 3.765s, targets: [1], mode: stream_dropped}
    - {kind: upstream, slot: 16000959, offset: 5.877s, duration: 11m51.768s, targets: [0], mode: lagging, backend: 1, delay: 5m36s}
    - {kind: reorg, slot: 16000962, offset: 1.002s, depth: 70}
