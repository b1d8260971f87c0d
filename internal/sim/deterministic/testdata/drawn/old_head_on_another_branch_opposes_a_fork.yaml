# The first upstream restarts far behind, the second forks, and the third is healthy in empty slots.
name: old_head_on_another_branch_opposes_a_fork
seed: 2613
first_slot: 16000021
slot_count: 17
warmup: 1s
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 32, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "500001", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {validator_count: 16, cluster_count: 2}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [500ms, -500ms, 465ms, 500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, knows_network: true, max_procs: 2}
upstreams: {count: 3, per_operator: 3, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 16000030, offset: 5.743s, duration: 1m56.342s, targets: [2], mode: minority_fork, depth: 2, probability: 1}
    - {kind: sparse_blocks, slot: 16000031, offset: 5.221s, duration: 2m6.35s}
    - {kind: upstream, slot: 16000031, offset: 8.954s, duration: 11m35.236s, targets: [1], mode: restarted, depth: 64}
