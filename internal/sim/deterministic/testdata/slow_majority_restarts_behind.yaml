name: slow_majority_restarts_behind
seed: 5
first_slot: 120
slot_count: 11
warmup: 1s
request_bound: 1s
chain: {slot_duration: 2s, slots_per_epoch: 32, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [-500ms, 500ms, 126ms, -386ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, knows_network: true, max_procs: 2}
upstreams: {count: 3, per_operator: 3, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{clock_offset: 466ms, import_delay: 494ms, max_latency: 1s, v1_only: true, omits_date: true, sends_head_first: true, upgrade_time: 5m58s}, {clock_offset: -42ms, import_delay: 279ms, max_latency: 1s, v1_only: true, omits_date: true, upgrade_time: 5m4s}, {max_latency: 1s}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 118, duration: 2m12s, targets: [0, 2], mode: slow, delay: 1.5s}
    - {kind: upstream, slot: 128, offset: 1.209s, duration: 5.936s, targets: [0, 2], mode: restarted, depth: 64}
