name: rate_limited_upstream_without_a_stream_leaves_a_fork
seed: 48
first_slot: 99
slot_count: 21
warmup: 24s
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 32, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [500ms, -500ms, -500ms, 500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, knows_network: true, max_procs: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{clock_offset: -500ms, import_delay: 76ms, max_latency: 3s, v1_only: true, upgrade_time: 30m24s, missing_endpoints: [header]}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 0, duration: 32m36s, targets: [0], mode: rate_limited, rate: 3}
    - {kind: upstream, slot: 0, targets: [0], mode: error, endpoint: events, status_code: 403}
    - {kind: upstream, slot: 98, offset: 3.214s, duration: 3m20.609s, targets: [0], mode: minority_fork, depth: 65, probability: 1, backend: 1}
