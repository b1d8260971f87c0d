# A start saves the assignment of its gap. A corruption then destroys its commit and the last firing before that gap, and
# the next start, in the same slot, has a gap with the same end.
name: corruption_outlasts_the_assignment_of_a_gap
seed: 439
first_slot: 4000
slot_count: 4
warmup: 10s
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 8, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 256, sync_committee_size: 1, payload_committee_size: 512, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, early_wakeup: 0s, early_wakeup_probability: 0}
daemon: {max_drift: 500ms, retention: 168h0m0s, max_procs: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 150ms, latency_p99: 3s, capacity: 0}
subscribers: {definitions: true}
queries: {rate: 0.1, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: restore, slot: 4001, offset: 2.432s, duration: 22.542s, targets: [2], backup_age: 14.432s}
    - {kind: terminate, slot: 4002, offset: 3.585s, duration: 9.734s, targets: [0]}
    - {kind: corrupt, slot: 4003, offset: 4.019s, duration: 1.856s, targets: [0]}
