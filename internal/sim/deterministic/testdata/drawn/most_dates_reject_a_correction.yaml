name: most_dates_reject_a_correction
seed: 421
first_slot: 120
slot_count: 177
warmup: 1s
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 32, sync_committee_size: 3, empty_slot_probability: 0, late_block_probability: 0, epochs_per_sync_period: 4, payload_committee_size: 1, altair_epoch: 3, fulu_epoch: 3, gloas_epoch: 3}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [-500ms, 500ms, 500ms, 387ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, max_procs: 2}
upstreams: {count: 3, per_operator: 3, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 128, offset: 945ms, targets: [0, 1], mode: wrong_clock, step: -1.2s}
    - {kind: clock_step, slot: 285, offset: 8.224s, targets: [3], step: -1.2s}
    - {kind: clock_slew, slot: 285, offset: 8.224s, duration: 14.4s, targets: [3], step: 1.2s}
