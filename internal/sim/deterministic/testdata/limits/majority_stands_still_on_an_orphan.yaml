name: majority_stands_still_on_an_orphan
seed: 1517
first_slot: 7
slot_count: 33
warmup: 1s
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 16, sync_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0.05, epochs_per_sync_period: 4, payload_committee_size: 1, fulu_epoch: 12, gloas_epoch: 12, lifecycles: {"0": {deposit_epoch: "0", activation_epoch: "0", exit_epoch: "9"}, "15": {deposit_epoch: "0", activation_epoch: "5", exit_epoch: "18446744073709551615"}}}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [296ms, 500ms, -500ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, knows_network: true, max_procs: 2}
upstreams: {count: 3, per_operator: 3, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{clock_offset: -500ms, max_latency: 3s, zero_sync_distance: true}, {clock_offset: 228ms, import_delay: 195ms, max_latency: 3s, zero_sync_distance: true, sends_head_first: true}, {max_latency: 3s}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 23, offset: 1.188s, duration: 4m56.503s, targets: [0, 2], mode: syncing}
    - {kind: reorg, slot: 23, offset: 8.76s, depth: 9, lower_head: true}
