description: The only upstream restarts behind on another branch, and stays 4 slots behind.
seed: 50010297
first_slot: 597
slot_count: 17
warmup: 24s
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 32, altair_epoch: "0", fulu_epoch: "19", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0.03, late_block_probability: 0.05}
topology: {validator_count: 16, cluster_count: 2}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [500ms, -500ms, -94ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, knows_network: true, max_procs: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{clock_offset: 500ms, import_delay: 65ms, max_latency: 1s, sends_head_first: true, missing_endpoints: [finality]}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 594, offset: 7.056s, duration: 2m41.363s, targets: [0], mode: minority_fork, depth: 2, probability: 1}
    - {kind: reorg, slot: 597, offset: 974ms, depth: 23, lower_head: true}
    - {kind: upstream, slot: 607, offset: 11.581s, duration: 6m0.995s, targets: [0], mode: restarted, depth: 5}
