name: shrunk_seed_7300464
seed: 7300464
first_slot: 119
slot_count: 125
warmup: 4s
request_bound: 3s
chain: {slot_duration: 2s, slots_per_epoch: 32, lifecycles: {"0": {deposit_epoch: "0", activation_epoch: "0", exit_epoch: "4"}, "15": {deposit_epoch: "6", activation_epoch: "11", exit_epoch: "18446744073709551615"}}, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [500ms, 356ms, 159ms, -276ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, commit_lead: 100ms, knows_network: true, max_procs: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{clock_offset: 77ms, max_latency: 3s, v1_only: true}]}
time_servers:
    - {error: 0s, request_delay: 6ms, response_delay: 16ms, loss_probability: 0}
subscribers: {definitions: true, groups: [{behavior: stalling, count: 1, period: 135ms, delay: 9.699s}]}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 0, targets: [0], mode: stream_buffered, backend: 1}
    - {kind: upstream, slot: 116, offset: 301ms, duration: 51.363s, targets: [0], mode: error, status_code: 429}
    - {kind: reboot, slot: 121, offset: 1.135s, duration: 272ms, targets: [2]}
    - {kind: reorg, slot: 152, offset: 620ms, depth: 58}
    - {kind: sparse_blocks, slot: 152, offset: 1.147s, duration: 18.384s}
    - {kind: upstream, slot: 152, offset: 1.689s, duration: 2m43.996s, targets: [0], mode: frozen}
    - {kind: reboot, slot: 152, offset: 1.976s, duration: 173ms, targets: [3]}
