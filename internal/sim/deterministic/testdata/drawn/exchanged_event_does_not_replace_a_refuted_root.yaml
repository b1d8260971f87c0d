description: The only upstream refuses headers by root, names incorrect roots, and exchanges those of its events. Two operators reboot.
seed: 78000002
first_slot: 313
slot_count: 16
warmup: 4s
request_bound: 1s
chain: {slot_duration: 2s, slots_per_epoch: 16, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [-500ms, -246ms, -249ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, max_procs: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{clock_offset: -220ms, import_delay: 9ms, max_latency: 1s, zero_sync_distance: true, v1_only: true, missing_endpoints: [header_by_root]}]}
subscribers: {definitions: true, groups: [{behavior: reconnecting, count: 1, period: 381ms, delay: 2.174s}]}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 306, offset: 1.905s, targets: [0], mode: exchanged_event_roots}
    - {kind: upstream, slot: 320, offset: 1.815s, duration: 17.922s, targets: [0], mode: wrong_dependent_root}
    - {kind: reboot, slot: 327, offset: 1.5s, duration: 49ms, targets: [2]}
    - {kind: reboot, slot: 327, offset: 1.5s, duration: 49ms, targets: [3]}
