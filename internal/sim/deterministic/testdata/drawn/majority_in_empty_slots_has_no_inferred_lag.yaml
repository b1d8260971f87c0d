# A start in empty slots before a boundary, beside one fork with blocks.
name: majority_in_empty_slots_has_no_inferred_lag
seed: 15455
first_slot: 129
slot_count: 2
warmup: 24s
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 32, altair_epoch: "0", fulu_epoch: "9", gloas_epoch: "13", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0.5, late_block_probability: 0.05}
topology: {validator_count: 16, cluster_count: 2}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [-500ms, -500ms, -500ms, 384ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, max_procs: 2}
upstreams: {count: 4, per_operator: 4, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{clock_offset: -500ms, max_latency: 3s, zero_sync_distance: true, sends_head_first: true}, {max_latency: 3s}, {clock_offset: 500ms, import_delay: 174ms, max_latency: 3s, missing_endpoints: [header]}, {clock_offset: -448ms, import_delay: 171ms, max_latency: 3s, zero_sync_distance: true, sends_head_first: true}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: sparse_blocks, slot: 126, offset: 3.388s, duration: 41.269s}
    - {kind: upstream, slot: 126, offset: 10.844s, duration: 10m12.484s, targets: [3], mode: minority_fork, depth: 2, probability: 1}
