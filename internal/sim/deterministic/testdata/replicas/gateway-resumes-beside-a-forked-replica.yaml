description: After a pause, a forked replica and one other end the slot before the votes of the third are read.
seed: 1892
first_slot: 90
slot_count: 18
warmup: 1s
request_bound: 3s
chain: {slot_duration: 2s, slots_per_epoch: 16, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
replicas: {enabled: true, gateway_errors: [-122ms], subscribers: [{behavior: reconnecting, count: 1, period: 1.099s, delay: 1.524s}]}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [-500ms, -18ms, -500ms, -159ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, knows_network: true, max_procs: 2}
upstreams: {count: 4, per_operator: 4, lists: [[0], [1], [2], [3], [3], [3]], latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{max_latency: 3s}, {clock_offset: 428ms, import_delay: 212ms, max_latency: 3s, sends_head_first: true, missing_endpoints: [finality]}, {clock_offset: -500ms, import_delay: 83ms, max_latency: 3s}, {max_latency: 3s}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 97, offset: 867ms, duration: 47.651s, targets: [1], mode: minority_fork, depth: 20, probability: 1}
    - {kind: gateway_kill, slot: 98, offset: 81ms, duration: 711ms, targets: [0]}
    - {kind: reorg, slot: 98, offset: 1.912s, depth: 10}
    - {kind: gateway_pause, slot: 106, offset: 1.001304922s, duration: 3.576s, targets: [0]}
    - {kind: revert, slot: 106, offset: 1.159s}
