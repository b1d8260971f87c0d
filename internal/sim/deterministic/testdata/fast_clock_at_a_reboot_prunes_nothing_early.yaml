# The host and its beacon node are 48 slots fast at a reboot, which the clock check allows. Retention must not follow.
name: fast_clock_at_a_reboot_prunes_nothing_early
seed: 842
first_slot: 98
slot_count: 133
warmup: 4s
request_bound: 3s
chain: {slot_duration: 2s, slots_per_epoch: 32, sync_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0, epochs_per_sync_period: 4, payload_committee_size: 1}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [-199ms, -500ms, -500ms, -173ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, knows_network: true, max_procs: 2}
upstreams: {count: 2, per_operator: 2, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{max_latency: 3s}, {max_latency: 3s}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: clock_step, slot: 223, offset: 1.36s, duration: 2.514s, targets: [0], step: 1m36s}
    - {kind: reboot, slot: 223, offset: 1.36s, duration: 1s, targets: [0]}
    - {kind: upstream, slot: 223, offset: 1.36s, duration: 2.514s, targets: [1], mode: wrong_clock, step: 1m36s}
