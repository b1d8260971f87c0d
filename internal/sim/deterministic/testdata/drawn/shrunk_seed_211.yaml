name: shrunk_seed_211
seed: 211
first_slot: 10
slot_count: 177
warmup: 1s
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 16, lifecycles: {"0": {deposit_epoch: "0", activation_epoch: "0", exit_epoch: "11"}, "15": {deposit_epoch: "4", activation_epoch: "9", exit_epoch: "18446744073709551615"}}, altair_epoch: "2", fulu_epoch: "2", gloas_epoch: "4", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0.03, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [-71ms, 500ms, -500ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, max_procs: 2}
upstreams: {count: 2, per_operator: 2, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{clock_offset: -500ms, import_delay: 1.07s, max_latency: 1s}, {clock_offset: 500ms, max_latency: 1s}]}
time_servers:
    - {error: 0s, request_delay: 6ms, response_delay: 3ms, loss_probability: 0.1}
subscribers: {definitions: true, groups: [{behavior: stalling, count: 1, period: 2.735s, delay: 6.485s}]}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 0, targets: [0], mode: stream_dropped}
    - {kind: sparse_blocks, slot: 79, offset: 11.623s, duration: 32.393s}
    - {kind: upstream, slot: 176, offset: 6.081s, duration: 1m5.101s, targets: [1], mode: minority_fork, depth: 33, probability: 1}
