name: sync_status_of_another_backend_follows_an_optimistic_fork
seed: 9100762
first_slot: 716
slot_count: 24
warmup: 4s
request_bound: 1s
chain: {slot_duration: 2s, slots_per_epoch: 16, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [500ms, -500ms, -500ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, max_procs: 2}
upstreams: {count: 2, per_operator: 2, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{clock_offset: -344ms, max_latency: 1s, zero_sync_distance: true, v1_only: true, sends_head_first: true, missing_endpoints: [header]}, {clock_offset: -181ms, import_delay: 175ms, max_latency: 1s}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 736, offset: 973ms, duration: 1m3.682s, targets: [0], mode: optimistic_fork, depth: 33, probability: 1, backend: 1}
