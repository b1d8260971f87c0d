description: A clock is stepped back by 1.2 s, and slewed to the right time over 14 s.
seed: 7500284
first_slot: 191
slot_count: 9
warmup: 1s
request_bound: 1s
chain: {slot_duration: 2s, slots_per_epoch: 8, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [500ms, -500ms, 396ms, -127ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, knows_network: true, max_procs: 2}
upstreams: {count: 3, per_operator: 3, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{max_latency: 1s}, {clock_offset: -500ms, max_latency: 1s, zero_sync_distance: true, v1_only: true, sends_head_first: true}, {clock_offset: -500ms, import_delay: 200ms, max_latency: 1s, missing_endpoints: [header]}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: clock_step, slot: 193, offset: 294ms, targets: [2], step: -1.2s}
    - {kind: clock_slew, slot: 193, offset: 294ms, duration: 14.4s, targets: [2], step: 1.2s}
