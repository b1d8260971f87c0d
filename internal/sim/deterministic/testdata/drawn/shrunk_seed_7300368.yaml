name: shrunk_seed_7300368
seed: 7300368
first_slot: 100
slot_count: 100
warmup: 4s
request_bound: 1s
chain: {slot_duration: 2s, slots_per_epoch: 32, lifecycles: {"0": {deposit_epoch: "0", activation_epoch: "0", exit_epoch: "6"}, "15": {deposit_epoch: "4", activation_epoch: "9", exit_epoch: "18446744073709551615"}}, altair_epoch: "0", fulu_epoch: "3", gloas_epoch: "5", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0.5, late_block_probability: 0.05}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [0s, 436ms, 500ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, commit_lead: 100ms, max_procs: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{clock_offset: 500ms, import_delay: 333ms, max_latency: 1s, sends_head_first: true, missing_endpoints: [finality]}]}
time_servers:
    - {error: 0s, request_delay: 1ms, response_delay: 7ms, loss_probability: 0.1}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: reboot, slot: 160, offset: 1.002280895s, duration: 183ms, targets: [3]}
    - {kind: upstream, slot: 191, offset: 1.381s, duration: 352ms, targets: [0], mode: minority_fork, depth: 65, probability: 0.3}
