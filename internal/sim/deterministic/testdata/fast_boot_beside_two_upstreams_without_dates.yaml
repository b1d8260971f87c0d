description: Current heads without a Date must not outvote the Date headers that show a clock 20 s fast.
seed: 599
first_slot: 82
slot_count: 16
warmup: 1s
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 32, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [-500ms, 24ms, -500ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, max_procs: 2}
upstreams: {count: 4, per_operator: 4, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{max_latency: 3s}, {clock_offset: 500ms, import_delay: 2.687s, max_latency: 3s, zero_sync_distance: true, v1_only: true, omits_date: true}, {max_latency: 3s}, {clock_offset: 429ms, max_latency: 3s, zero_sync_distance: true, omits_date: true, sends_head_first: true, missing_endpoints: [header_by_root]}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: clock_step, slot: 95, offset: 2.557s, duration: 20.258s, targets: [2], step: 20s}
    - {kind: reboot, slot: 95, offset: 2.557s, duration: 1s, targets: [2]}
    - {kind: standby, slot: 96, offset: 9.864s, duration: 26.62s, targets: [2]}
