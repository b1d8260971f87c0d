name: slow_clock_rejects_all_heads_but_those_of_a_fork
seed: 9106787
first_slot: 809
slot_count: 24
warmup: 24s
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 16, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [-500ms, 500ms, 500ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, knows_network: true, max_procs: 2}
upstreams: {count: 2, per_operator: 2, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{clock_offset: -500ms, max_latency: 1s, sends_head_first: true, missing_endpoints: [finality]}, {clock_offset: -500ms, max_latency: 1s, omits_date: true, sends_head_first: true}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 723, offset: 4.377s, targets: [1], mode: minority_fork, depth: 2, probability: 1}
    - {kind: clock_step, slot: 827, offset: 2.987s, duration: 1m18.897s, targets: [2], step: -5s}
    - {kind: upstream, slot: 827, offset: 2.987s, duration: 1m18.897s, targets: [0, 1], mode: wrong_clock, step: -5s}
