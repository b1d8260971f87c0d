description: After 8 empty slots, the first of four upstreams follows a fork while another has a wrong spec.
seed: 9500518
first_slot: 72
slot_count: 9
warmup: 1s
request_bound: 1s
chain: {slot_duration: 2s, slots_per_epoch: 16, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [-398ms, 379ms, 29ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, max_procs: 2}
upstreams: {count: 4, per_operator: 4, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{max_latency: 1s}, {max_latency: 1s}, {max_latency: 1s}, {max_latency: 1s}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 73, offset: 332ms, duration: 28.536s, targets: [0], mode: wrong_spec}
    - {kind: sparse_blocks, slot: 73, offset: 360ms, duration: 28.508s}
    - {kind: upstream, slot: 80, offset: 1.452s, duration: 957ms, targets: [3], mode: minority_fork, depth: 33, probability: 0.3}
