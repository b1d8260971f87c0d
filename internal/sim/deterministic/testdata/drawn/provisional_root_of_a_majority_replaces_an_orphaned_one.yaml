# A reorg in empty slots orphans the ancestor of the final root, which a fork has supplied.
name: provisional_root_of_a_majority_replaces_an_orphaned_one
seed: 50010423
first_slot: 147
slot_count: 17
warmup: 24s
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 32, altair_epoch: "6", fulu_epoch: "16", gloas_epoch: "16", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {validator_count: 16, cluster_count: 2}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [473ms, 500ms, -500ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, knows_network: true, max_procs: 2}
upstreams: {count: 4, per_operator: 4, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{max_latency: 1s}, {max_latency: 1s}, {clock_offset: 500ms, import_delay: 164ms, max_latency: 1s, zero_sync_distance: true}, {max_latency: 1s}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 160, offset: 86ms, duration: 11m48.127s, targets: [1], mode: minority_fork, depth: 2, probability: 1}
    - {kind: sparse_blocks, slot: 160, offset: 4.597s, duration: 40.977s, block_interval: 5}
    - {kind: reorg, slot: 162, offset: 311ms, depth: 36}
