description: With one replica paused and one cut off, the third follows a fork that lacks the canonical duties.
name: sole-replica-follows-a-fork
seed: 28
first_slot: 112
slot_count: 17
warmup: 1s
request_bound: 3s
chain: {slot_duration: 2s, slots_per_epoch: 16, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
replicas: {enabled: true, gateway_errors: [-214ms], subscribers: [{behavior: reconnecting, count: 1, period: 7.587s, delay: 20.027s}]}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [-276ms, -500ms, -500ms, 500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, max_procs: 2}
upstreams: {count: 4, per_operator: 4, lists: [[0], [1], [2], [3], [3], [3]], latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 123, offset: 980ms, duration: 1m1.871s, targets: [2], mode: minority_fork, depth: 33, probability: 0.3}
    - {kind: pause, slot: 123, offset: 1.609442014s, duration: 36.355s, targets: [0]}
    - {kind: link_down, slot: 127, offset: 1.002443247s, duration: 6.332s, targets: [1]}
