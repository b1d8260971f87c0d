# One member of a majority in empty slots has caught up late, and refuses attester requests.
name: majority_in_empty_slots_outlasts_a_failure_beside_a_fork
seed: 50010599
first_slot: 805
slot_count: 25
warmup: 24s
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 32, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {validator_count: 16, cluster_count: 2}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [-500ms, 500ms, -500ms, 259ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, max_procs: 2}
upstreams: {count: 4, per_operator: 4, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: reorg, slot: 430, offset: 140ms, depth: 2}
    - {kind: reorg, slot: 544, offset: 2.741s, depth: 32, lower_head: true}
    - {kind: upstream, slot: 555, offset: 11.778s, targets: [1], mode: minority_fork, depth: 65, probability: 0.3}
    - {kind: upstream, slot: 622, offset: 9.685s, targets: [3], mode: restarted, depth: 5}
    - {kind: sparse_blocks, slot: 807, offset: 11.94s, duration: 10m47.041s, block_interval: 12}
    - {kind: upstream, slot: 810, offset: 1.477s, duration: 6m58.819s, targets: [3], mode: cut_off, endpoint: attester}
