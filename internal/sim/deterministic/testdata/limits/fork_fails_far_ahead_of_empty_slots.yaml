description: The first upstream follows a fork through 30 empty slots of the second, and then fails.
seed: 10587
first_slot: 392
slot_count: 16
warmup: 24s
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 32, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {validator_count: 16, cluster_count: 2}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [-500ms, -431ms, 222ms, 500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, knows_network: true, max_procs: 2}
upstreams: {count: 2, per_operator: 2, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{max_latency: 3s}, {max_latency: 3s}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 374, offset: 11.055s, duration: 14m9.845s, targets: [0], mode: minority_fork, depth: 40, probability: 1}
    - {kind: sparse_blocks, slot: 375, offset: 2.753s, duration: 10m49.231s}
    - {kind: upstream_down, slot: 405, offset: 3.54s, targets: [0]}
