# The event of the return is buffered, and the endpoints had followed the first reorg.
name: response_returns_to_a_root_that_the_stream_has_left
seed: 13201
first_slot: 70
slot_count: 141
warmup: 1s
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 8, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "7", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [120ms, 242ms, 500ms, 169ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, max_procs: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{max_latency: 1s}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 204, offset: 10.314s, duration: 256ms, targets: [0], mode: minority_fork, depth: 17, probability: 1}
    - {kind: reorg, slot: 204, offset: 10.345s, depth: 12, lower_head: true}
    - {kind: upstream, slot: 204, offset: 10.566s, duration: 3m50.082s, targets: [0], mode: stream_buffered}
