description: Before Fulu, a sole upstream without a stream imports an epoch's only block just before the next epoch.
seed: 7600961
first_slot: 6
slot_count: 18
warmup: 1s
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 8, altair_epoch: "4", fulu_epoch: "4", gloas_epoch: "4", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0.5, late_block_probability: 0.5}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [-500ms, -500ms, -500ms, -473ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, knows_network: true, max_procs: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{clock_offset: -500ms, import_delay: 57ms, max_latency: 3s, v1_only: true, omits_date: true}]}
time_servers:
    - {error: 0s, request_delay: 3ms, response_delay: 4ms, loss_probability: 0.1}
    - {error: 0s, request_delay: 13ms, response_delay: 4ms, loss_probability: 0}
    - {error: 0s, request_delay: 5ms, response_delay: 4ms, loss_probability: 0.1}
    - {error: 0s, request_delay: 13ms, response_delay: 16ms, loss_probability: 0.1}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 16, offset: 7.621s, duration: 1m44.103s, targets: [0], mode: stream_dropped}
