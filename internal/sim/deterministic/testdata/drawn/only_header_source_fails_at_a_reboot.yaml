# Both upstreams name each root an epoch early, and the one with headers fails briefly at a reboot.
name: only_header_source_fails_at_a_reboot
seed: 10146
first_slot: 721
slot_count: 17
warmup: 4s
request_bound: 3s
chain: {slot_duration: 2s, slots_per_epoch: 32, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [-500ms, -500ms, -500ms, 500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, knows_network: true, max_procs: 2}
upstreams: {count: 2, per_operator: 2, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{clock_offset: -500ms, import_delay: 98ms, max_latency: 3s, zero_sync_distance: true, v1_only: true, omits_date: true, sends_head_first: true, missing_endpoints: [header]}, {clock_offset: -226ms, max_latency: 3s}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 290, offset: 1.82s, targets: [0, 1], mode: wrong_dependent_root}
    - {kind: reorg, slot: 390, offset: 293ms, depth: 8}
    - {kind: reorg, slot: 495, offset: 1.497s, depth: 8}
    - {kind: upstream, slot: 737, offset: 370ms, duration: 766ms, targets: [1], mode: truncated_body}
    - {kind: reboot, slot: 737, offset: 584ms, duration: 298ms, targets: [2]}
