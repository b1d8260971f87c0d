name: replica-seed-259
seed: 259
first_slot: 4000006
slot_count: 45
warmup: 1s
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 8, lifecycles: {"0": {deposit_epoch: "0", activation_epoch: "0", exit_epoch: "500001"}, "15": {deposit_epoch: "500005", activation_epoch: "500010", exit_epoch: "18446744073709551615"}}, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "500003", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0.5, late_block_probability: 0.05}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
replicas: {enabled: true, gateway_errors: [500ms], subscribers: [{behavior: stalling, count: 1, period: 1m52.459s, delay: 3m0.137s}]}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [-500ms, -500ms, 500ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, knows_network: true, max_procs: 2}
upstreams: {count: 7, per_operator: 7, lists: [[0, 1], [2, 3], [4, 5], [6], [6], [6]], latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}]}
time_servers:
    - {error: 0s, request_delay: 4ms, response_delay: 9ms, loss_probability: 0.1}
    - {error: 0s, request_delay: 7ms, response_delay: 9ms, loss_probability: 0.1}
    - {error: 0s, request_delay: 12ms, response_delay: 11ms, loss_probability: 0.1}
    - {error: 0s, request_delay: 1ms, response_delay: 4ms, loss_probability: 0.1}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: reorg, slot: 4000011, offset: 7.367s, depth: 5}
    - {kind: upstream, slot: 4000039, offset: 7.431s, duration: 1m1.732s, targets: [2], mode: minority_fork, depth: 17, probability: 0.3}
    - {kind: link_stalled, slot: 4000048, offset: 662ms, duration: 2m29.691s, targets: [1]}
    - {kind: gateway_kill, slot: 4000049, offset: 3.002908403s, duration: 13ms, targets: [0]}
