name: all_upstreams_report_incorrect_roots
seed: 9100509
first_slot: 22
slot_count: 21
warmup: 24s
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 32, altair_epoch: "0", fulu_epoch: "3", gloas_epoch: "29", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0.5, late_block_probability: 0.05}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [500ms, -289ms, 500ms, -80ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, max_procs: 2}
upstreams: {count: 3, per_operator: 3, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{clock_offset: 500ms, import_delay: 1.795s, max_latency: 1s, zero_sync_distance: true, sends_head_first: true}, {clock_offset: -480ms, import_delay: 58ms, max_latency: 1s, zero_sync_distance: true, sends_head_first: true, missing_endpoints: [header]}, {clock_offset: -500ms, max_latency: 1s, v1_only: true, missing_endpoints: [header]}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 36, offset: 8.201s, duration: 1m41.6s, targets: [0, 1, 2], mode: wrong_dependent_root}
