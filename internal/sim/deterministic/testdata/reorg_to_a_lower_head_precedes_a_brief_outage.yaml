name: reorg_to_a_lower_head_precedes_a_brief_outage
seed: 41
first_slot: 54
slot_count: 75
warmup: 1s
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 16, lifecycles: {"0": {deposit_epoch: "0", activation_epoch: "0", exit_epoch: "11"}, "15": {deposit_epoch: "4", activation_epoch: "9", exit_epoch: "18446744073709551615"}}, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0.03, late_block_probability: 0.05}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [-500ms, 500ms, -500ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, max_procs: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{clock_offset: -486ms, import_delay: 1.633s, max_latency: 1s}]}
subscribers: {definitions: true, groups: [{behavior: reconnecting, count: 1, period: 1.936s, delay: 1m16.534s}]}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: reorg, slot: 55, offset: 511ms, depth: 1}
    - {kind: upstream, slot: 124, offset: 11.931s, duration: 4m34.278s, targets: [0], mode: stream_lossy, probability: 0.5}
    - {kind: reorg, slot: 125, offset: 893ms, depth: 10}
    - {kind: upstream, slot: 125, offset: 6.411s, duration: 1.239s, targets: [0], mode: restarted, depth: 5}
    - {kind: sparse_blocks, slot: 125, offset: 6.449s, duration: 1.201s, block_interval: 5}
    - {kind: reorg, slot: 125, offset: 6.477s, depth: 15, lower_head: true}
    - {kind: upstream, slot: 125, offset: 9.528s, duration: 4.303s, targets: [0], mode: cut_off}
