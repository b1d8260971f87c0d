# After a reboot, the only upstream names each root an epoch early, and serves no header.
name: earlier_roots_do_not_replace_a_stored_root
seed: 10616
first_slot: 241
slot_count: 16
warmup: 4s
request_bound: 1s
chain: {slot_duration: 2s, slots_per_epoch: 16, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0.03, late_block_probability: 0.5}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [-220ms, 226ms, -3ms, 313ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, max_procs: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{clock_offset: -500ms, import_delay: 181ms, max_latency: 1s, zero_sync_distance: true, missing_endpoints: [header]}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 253, offset: 1.762s, duration: 29.437s, targets: [0], mode: wrong_dependent_root}
    - {kind: reboot, slot: 256, offset: 748ms, duration: 12ms, targets: [0]}
