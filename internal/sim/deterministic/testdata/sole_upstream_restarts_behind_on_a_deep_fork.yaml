name: sole_upstream_restarts_behind_on_a_deep_fork
seed: 7400801
first_slot: 4
slot_count: 166
warmup: 24s
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 8, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0.5, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [500ms, 500ms, -500ms, -408ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, max_procs: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{clock_offset: -243ms, import_delay: 282ms, max_latency: 3s, zero_sync_distance: true, sends_head_first: true, missing_endpoints: [header]}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 167, offset: 7.301s, duration: 18.161s, targets: [0], mode: minority_fork, depth: 17, probability: 1}
    - {kind: upstream, slot: 167, offset: 9.557s, targets: [0], mode: restarted, depth: 5}
