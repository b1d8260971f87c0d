description: A signer resumes in a slot that the slow replica has not ended, while the next one has fired duties.
seed: 246
first_slot: 119
slot_count: 32
warmup: 1s
request_bound: 1s
chain: {slot_duration: 2s, slots_per_epoch: 32, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
replicas: {enabled: true, gateway_errors: [500ms], subscribers: [{behavior: stalling, count: 1, period: 1.801s, delay: 10.408s}]}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [500ms, -500ms, 343ms, 480ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, max_procs: 2}
upstreams: {count: 7, per_operator: 7, lists: [[0, 1], [2, 3], [4, 5], [6], [6], [6]], latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{max_latency: 1s}, {max_latency: 1s}, {clock_offset: 500ms, import_delay: 111ms, max_latency: 1s, zero_sync_distance: true, sends_head_first: true}, {clock_offset: -211ms, import_delay: 152ms, max_latency: 1s, zero_sync_distance: true, sends_head_first: true}, {clock_offset: -500ms, import_delay: 291ms, max_latency: 1s, v1_only: true}, {clock_offset: 500ms, import_delay: 32ms, max_latency: 1s, omits_date: true}, {max_latency: 1s}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: gateway_terminate, slot: 149, offset: 1.91s, duration: 121ms, targets: [0]}
