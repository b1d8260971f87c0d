# A standby fires slots early on a clock that is 24 s fast, as are those of half of the upstreams.
name: fast_standby_fires_a_slot_of_a_later_gap
seed: 50050982
first_slot: 297
slot_count: 20
warmup: 4s
request_bound: 3s
chain: {slot_duration: 2s, slots_per_epoch: 8, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [463ms, -500ms, 500ms, 500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, max_procs: 2}
upstreams: {count: 4, per_operator: 4, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{max_latency: 3s}, {clock_offset: 500ms, import_delay: 166ms, max_latency: 3s, zero_sync_distance: true, omits_date: true, missing_endpoints: [header_by_root]}, {max_latency: 3s}, {max_latency: 3s}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: clock_step, slot: 298, offset: 514.513µs, duration: 39.784s, targets: [3], step: 24s}
    - {kind: upstream, slot: 298, offset: 514.513µs, duration: 39.784s, targets: [2, 3], mode: wrong_clock, step: 24s}
    - {kind: standby, slot: 298, offset: 917ms, duration: 6.273s, targets: [3]}
    - {kind: reorg, slot: 304, offset: 1.28s, depth: 10, lower_head: true}
