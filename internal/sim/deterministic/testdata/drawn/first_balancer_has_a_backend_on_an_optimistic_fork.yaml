name: first_balancer_has_a_backend_on_an_optimistic_fork
seed: 1
first_slot: 16000992
slot_count: 24
warmup: 1s
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 32, lifecycles: {"0": {deposit_epoch: "0", activation_epoch: "0", exit_epoch: "500007"}, "15": {deposit_epoch: "500008", activation_epoch: "500013", exit_epoch: "18446744073709551615"}}, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0.03, late_block_probability: 0.05}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [-321ms, -10ms, -500ms, 500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, commit_lead: 10ms, knows_network: true, max_procs: 2}
upstreams: {count: 2, per_operator: 2, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{clock_offset: 411ms, import_delay: 107ms, max_latency: 1s, zero_sync_distance: true, sends_head_first: true}, {clock_offset: 500ms, import_delay: 2.737s, max_latency: 1s, v1_only: true}]}
subscribers: {definitions: true, groups: [{behavior: reconnecting, count: 1, period: 921ms, delay: 21.211s}]}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: reorg, slot: 16000295, offset: 4.252s, depth: 9}
    - {kind: reorg, slot: 16000417, offset: 8.701s, depth: 40}
    - {kind: reorg, slot: 16000926, offset: 7.902s, depth: 1}
    - {kind: reorg, slot: 16000926, offset: 10.182s, depth: 75}
    - {kind: upstream, slot: 16001001, offset: 6.368s, duration: 2m38.913s, targets: [0], mode: optimistic_fork, depth: 65, probability: 0.3, backend: 1}
