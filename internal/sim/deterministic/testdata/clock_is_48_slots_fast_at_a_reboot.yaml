name: clock_is_48_slots_fast_at_a_reboot
seed: 62
first_slot: 101
slot_count: 260
warmup: 1s
request_bound: 1s
chain: {slot_duration: 2s, slots_per_epoch: 32, sync_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0, epochs_per_sync_period: 4, payload_committee_size: 1}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [-500ms, -500ms, 500ms, 320ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, max_procs: 2}
upstreams: {count: 4, per_operator: 4, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{max_latency: 1s}, {max_latency: 1s}, {max_latency: 1s}, {max_latency: 1s}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: clock_step, slot: 265, offset: 823ms, duration: 19.748s, targets: [2], step: 1m36s}
    - {kind: reboot, slot: 265, offset: 823ms, duration: 1s, targets: [2]}
