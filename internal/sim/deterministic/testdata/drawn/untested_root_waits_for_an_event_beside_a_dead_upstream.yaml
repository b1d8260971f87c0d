# A start without a store. One upstream is down, and the other names each root an epoch early and serves no header.
name: untested_root_waits_for_an_event_beside_a_dead_upstream
seed: 15330
first_slot: 534
slot_count: 73
warmup: 1s
request_bound: 1s
chain: {slot_duration: 2s, slots_per_epoch: 32, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0.05}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [500ms, -500ms, -500ms, 500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, max_procs: 2}
upstreams: {count: 2, per_operator: 2, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{clock_offset: -112ms, import_delay: 107ms, max_latency: 1s, missing_endpoints: [header]}, {max_latency: 1s}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: reorg, slot: 56, offset: 1.06s, depth: 55}
    - {kind: upstream_down, slot: 155, offset: 207ms, targets: [1]}
    - {kind: reorg, slot: 191, offset: 1.046s, depth: 62}
    - {kind: reorg, slot: 226, offset: 166ms, depth: 1}
    - {kind: reorg, slot: 275, offset: 862ms, depth: 58, lower_head: true}
    - {kind: reorg, slot: 445, offset: 1.435s, depth: 63, lower_head: true}
    - {kind: reorg, slot: 445, offset: 1.461s, depth: 31}
    - {kind: reorg, slot: 446, offset: 901ms, depth: 32}
    - {kind: upstream, slot: 536, offset: 251ms, duration: 2m25.429s, targets: [0], mode: wrong_dependent_root}
    - {kind: reorg, slot: 536, offset: 834ms, depth: 2}
    - {kind: corrupt, slot: 567, offset: 2.167067ms, duration: 1m17.328s, targets: [0]}
