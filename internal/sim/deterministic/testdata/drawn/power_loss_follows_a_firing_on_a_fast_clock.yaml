name: power_loss_follows_a_firing_on_a_fast_clock
seed: 9001600
first_slot: 104
slot_count: 704
warmup: 1s
request_bound: 1s
chain: {slot_duration: 2s, slots_per_epoch: 32, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [-94ms, -500ms, -500ms, -186ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, knows_network: true, max_procs: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{clock_offset: -500ms, import_delay: 273ms, max_latency: 1s, zero_sync_distance: true, omits_date: true, sends_head_first: true}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: reorg, slot: 553, offset: 409ms, depth: 1}
    - {kind: clock_step, slot: 692, offset: 1.225s, duration: 2m22.954s, targets: [0], step: 1m36s}
    - {kind: reboot, slot: 692, offset: 1.225s, duration: 1s, targets: [0]}
    - {kind: reorg, slot: 703, offset: 1.701s, depth: 33}
    - {kind: reboot, slot: 787, offset: 986ms, duration: 1.321s, targets: [0]}
