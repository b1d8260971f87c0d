name: standby_has_a_clock_that_is_slots_fast
seed: 1006696
first_slot: 26
slot_count: 581
warmup: 1s
request_bound: 1s
chain: {slot_duration: 2s, slots_per_epoch: 8, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [-500ms, 428ms, 242ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, max_procs: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{max_latency: 1s}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: clock_step, slot: 590, offset: 1.662739ms, duration: 5.498s, targets: [0], step: 5s}
    - {kind: standby, slot: 590, offset: 1.985s, duration: 4.45s, targets: [0]}
