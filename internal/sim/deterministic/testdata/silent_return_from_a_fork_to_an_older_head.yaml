name: silent_return_from_a_fork_to_an_older_head
seed: 4089
first_slot: 8000004
slot_count: 50
warmup: 24s
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 16, sync_committee_size: 1, empty_slot_probability: 0.03, late_block_probability: 0.5, epochs_per_sync_period: 4, payload_committee_size: 1, fulu_epoch: 500005, gloas_epoch: 500009}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [-500ms, 189ms, -500ms, -477ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, knows_network: true, max_procs: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{max_latency: 1s}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 8000047, offset: 7.383s, duration: 41.49s, targets: [0], mode: minority_fork, depth: 20, probability: 1, backend: 2}
    - {kind: sparse_blocks, slot: 8000047, offset: 10.503s, duration: 4m55.884s, block_interval: 5}
