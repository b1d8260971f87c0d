# A fork wins while one of the healthy majority serves another chain, and must lose when it returns.
name: majority_in_empty_slots_returns_beside_a_fork
seed: 13078
first_slot: 989
slot_count: 16
warmup: 1s
request_bound: 3s
chain: {slot_duration: 2s, slots_per_epoch: 32, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [-500ms, -500ms, 500ms, 500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, knows_network: true, max_procs: 2}
upstreams: {count: 4, per_operator: 4, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 978, offset: 1.638s, duration: 2m5.848s, targets: [3], mode: minority_fork, depth: 65, probability: 0.3}
    - {kind: sparse_blocks, slot: 979, offset: 119ms, duration: 2m2.051s}
    - {kind: upstream, slot: 992, offset: 848ms, duration: 6.241s, targets: [0], mode: other_chain}
