name: correction_among_empty_slots
seed: 23858
first_slot: 111
slot_count: 118
warmup: 4s
request_bound: 3s
chain: {slot_duration: 2s, slots_per_epoch: 32, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [500ms, 500ms, -353ms, 500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, max_procs: 2}
upstreams: {count: 2, per_operator: 2, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{max_latency: 3s}, {max_latency: 3s}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: clock_step, slot: 208, offset: 904.175193ms, targets: [0], step: -1.2s}
    - {kind: clock_slew, slot: 208, offset: 904.175193ms, duration: 14.4s, targets: [0], step: 1.2s}
    - {kind: sparse_blocks, slot: 212, offset: 1.477s, duration: 13.141s, block_interval: 12}
