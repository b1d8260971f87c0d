# A clock that is 5 s fast at a reboot is corrected in empty slots.
name: correction_at_a_reboot_beside_an_upstream_without_dates
seed: 140000168
first_slot: 81
slot_count: 33
warmup: 4s
request_bound: 3s
chain: {slot_duration: 2s, slots_per_epoch: 16, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [-500ms, 439ms, -136ms, 500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, max_procs: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{clock_offset: 476ms, max_latency: 3s, omits_date: true, sends_head_first: true}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: sparse_blocks, slot: 69, offset: 1.918s, duration: 1m25.497s}
    - {kind: clock_step, slot: 86, offset: 9ms, duration: 1.916s, targets: [3], step: 5s}
    - {kind: reboot, slot: 86, offset: 9ms, duration: 1s, targets: [3]}
