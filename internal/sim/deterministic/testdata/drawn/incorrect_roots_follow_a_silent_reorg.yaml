description: The only upstream has neither events nor headers, and names each root an epoch early after a deep reorg.
seed: 50010305
first_slot: 74
slot_count: 16
warmup: 24s
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 32, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {validator_count: 16, cluster_count: 2}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [273ms, 500ms, 500ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, max_procs: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{clock_offset: -500ms, max_latency: 3s, sends_head_first: true, missing_endpoints: [header]}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 87, offset: 11.787s, duration: 2m40.525s, targets: [0], mode: stream_buffered}
    - {kind: reorg, slot: 88, offset: 961ms, depth: 87}
    - {kind: upstream, slot: 88, offset: 2.922s, duration: 4m36.315s, targets: [0], mode: wrong_dependent_root}
