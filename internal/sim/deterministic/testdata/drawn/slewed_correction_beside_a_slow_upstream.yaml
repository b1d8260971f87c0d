name: slewed_correction_beside_a_slow_upstream
seed: 72001282
first_slot: 16000026
slot_count: 48
warmup: 1s
request_bound: 1s
chain: {slot_duration: 2s, slots_per_epoch: 32, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [-500ms, -209ms, 500ms, 500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, max_procs: 2}
upstreams: {count: 2, per_operator: 2, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{clock_offset: -461ms, import_delay: 250ms, max_latency: 1s, zero_sync_distance: true, missing_endpoints: [header, header_by_root]}, {max_latency: 1s}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 0, targets: [0], mode: wrong_clock, step: -1.2s}
    - {kind: clock_step, slot: 16000011, offset: 1.186s, targets: [2], step: -5s}
    - {kind: clock_slew, slot: 16000011, offset: 1.186s, duration: 1m0s, targets: [2], step: 5s}
    - {kind: reboot, slot: 16000071, offset: 544ms, duration: 117ms, targets: [2]}
