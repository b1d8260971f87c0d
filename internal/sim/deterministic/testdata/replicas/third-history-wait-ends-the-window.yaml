description: A rebuild waits for a stalled replica, while a duty has 100 ms of its window left.
seed: 942
first_slot: 120
slot_count: 45
warmup: 4s
request_bound: 3s
chain: {slot_duration: 2s, slots_per_epoch: 8, lifecycles: {"0": {deposit_epoch: "0", activation_epoch: "0", exit_epoch: "4"}, "15": {deposit_epoch: "15", activation_epoch: "20", exit_epoch: "18446744073709551615"}}, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0.5}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
replicas: {enabled: true, gateway_errors: [403ms], subscribers: [{behavior: stalling, count: 1, period: 159ms, delay: 1.627s}]}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [-500ms, 500ms, -500ms, 383ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, knows_network: true, max_procs: 2}
upstreams: {count: 7, per_operator: 7, lists: [[0, 1], [2, 3], [4, 5], [6], [6], [6]], latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{clock_offset: 58ms, import_delay: 94ms, max_latency: 3s}, {clock_offset: -348ms, import_delay: 174ms, max_latency: 3s, zero_sync_distance: true}, {max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: reorg, slot: 40, offset: 22ms, depth: 10, lower_head: true}
    - {kind: reorg, slot: 83, offset: 1.129s, depth: 5, lower_head: true}
    - {kind: revert, slot: 92, offset: 153ms}
    - {kind: reorg, slot: 107, offset: 409ms, depth: 1}
    - {kind: gateway_kill, slot: 155, offset: 303ms, duration: 723ms, targets: [0]}
    - {kind: gateway_kill, slot: 159, offset: 1.208s, duration: 51ms, targets: [0]}
    - {kind: link_stalled, slot: 159, offset: 1.908s, duration: 7.376s, targets: [2]}
