name: wipe_follows_a_firing_on_a_fast_clock
seed: 9002436
first_slot: 29
slot_count: 440
warmup: 1s
request_bound: 3s
chain: {slot_duration: 2s, slots_per_epoch: 8, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [500ms, -500ms, -382ms, -18ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, knows_network: true, max_procs: 2}
upstreams: {count: 3, per_operator: 3, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}]}
subscribers: {definitions: true, groups: [{behavior: reconnecting, count: 1, period: 698ms, delay: 24.143s}]}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 456, offset: 1.4719905s, duration: 44.786s, targets: [1, 2], mode: wrong_clock, step: -24s}
    - {kind: clock_step, slot: 457, offset: 415.840643ms, duration: 44.786s, targets: [2], step: 5s}
    - {kind: wipe, slot: 458, offset: 652ms, duration: 816ms, targets: [2]}
