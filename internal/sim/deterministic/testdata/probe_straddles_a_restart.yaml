name: probe_straddles_a_restart
seed: 304
first_slot: 27
slot_count: 141
warmup: 1s
request_bound: 3s
chain: {slot_duration: 2s, slots_per_epoch: 32, sync_committee_size: 3, empty_slot_probability: 0, late_block_probability: 0.05, epochs_per_sync_period: 4, payload_committee_size: 1, gloas_epoch: 0, lifecycles: {"0": {deposit_epoch: "0", activation_epoch: "0", exit_epoch: "0"}, "15": {deposit_epoch: "1", activation_epoch: "6", exit_epoch: "18446744073709551615"}}}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [500ms, 500ms, -500ms, 402ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, max_procs: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{clock_offset: 500ms, import_delay: 108ms, max_latency: 3s, zero_sync_distance: true, sends_head_first: true}]}
time_servers:
    - {error: 0s, request_delay: 5ms, response_delay: 2ms, loss_probability: 0}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 0, targets: [0], mode: stream_dropped}
    - {kind: reorg, slot: 131, offset: 532ms, depth: 2}
    - {kind: upstream, slot: 145, offset: 215ms, duration: 2m50.39s, targets: [0], mode: restarted, depth: 64}
