# An upstream that a chain_reorg has taken before the boundary opposes the orphan of a frozen one.
name: frozen_orphan_beside_a_reorg_to_before_the_boundary
seed: 10228
first_slot: 834
slot_count: 16
warmup: 4s
request_bound: 1s
chain: {slot_duration: 2s, slots_per_epoch: 16, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0.5, late_block_probability: 0.05}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [490ms, 309ms, -500ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, knows_network: true, max_procs: 2}
upstreams: {count: 3, per_operator: 3, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{max_latency: 1s}, {max_latency: 1s}, {max_latency: 1s}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: reorg, slot: 81, offset: 1.606s, depth: 3}
    - {kind: revert, slot: 84, offset: 34ms}
    - {kind: reorg, slot: 87, offset: 566ms, depth: 11}
    - {kind: reorg, slot: 184, offset: 1.458s, depth: 10}
    - {kind: revert, slot: 184, offset: 1.61s}
    - {kind: reorg, slot: 226, offset: 1.49s, depth: 1}
    - {kind: reorg, slot: 272, offset: 328ms, depth: 18}
    - {kind: upstream_down, slot: 837, offset: 426ms, duration: 23.674s, targets: [0]}
    - {kind: upstream, slot: 837, offset: 1.324s, duration: 42.305s, targets: [1], mode: frozen}
    - {kind: reorg, slot: 837, offset: 1.41s, depth: 23, lower_head: true}
    - {kind: sparse_blocks, slot: 837, offset: 1.487s, duration: 42.142s}
