# Two of four upstreams follow a fork, and a third follows it under the optimistic flag.
name: flagged_vote_completes_no_majority
seed: 10391
first_slot: 76
slot_count: 17
warmup: 24s
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 8, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [-500ms, -500ms, -409ms, -350ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, knows_network: true, max_procs: 2}
upstreams: {count: 4, per_operator: 4, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{max_latency: 1s}, {max_latency: 1s}, {max_latency: 1s}, {clock_offset: 500ms, import_delay: 1.392s, max_latency: 1s, zero_sync_distance: true, sends_head_first: true, missing_endpoints: [header_by_root]}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 92, offset: 1.415s, duration: 1m4.02s, targets: [1, 2, 3], mode: minority_fork, depth: 17, probability: 0.3}
    - {kind: upstream, slot: 92, offset: 1.698s, duration: 13.99s, targets: [3], mode: optimistic_fork, depth: 17, probability: 1}
