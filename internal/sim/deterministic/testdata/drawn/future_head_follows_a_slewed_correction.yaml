name: future_head_follows_a_slewed_correction
seed: 7600641
first_slot: 3
slot_count: 150
warmup: 24s
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 8, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [500ms, -397ms, 500ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, max_procs: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{clock_offset: 448ms, max_latency: 1s, sends_head_first: true}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 0, targets: [0], mode: wrong_clock, step: 1.2s}
    - {kind: clock_step, slot: 91, offset: 2.956s, targets: [3], step: 5s}
    - {kind: clock_slew, slot: 91, offset: 2.956s, duration: 1m0s, targets: [3], step: -5s}
    - {kind: upstream, slot: 148, offset: 9.264s, duration: 1m56.847s, targets: [0], mode: future_head, depth: 1000}
