# The first upstream reorgs during an outage, and its sync status shows the same slot. The second is frozen on the orphan.
name: silent_reorg_to_the_same_slot_without_the_head_route
seed: 50010131
first_slot: 50
slot_count: 17
warmup: 1s
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 8, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {validator_count: 16, cluster_count: 2}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [500ms, -52ms, 408ms, -231ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, max_procs: 2}
upstreams: {count: 2, per_operator: 2, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{max_latency: 3s}, {clock_offset: 71ms, import_delay: 537ms, max_latency: 3s, zero_sync_distance: true, v1_only: true, missing_endpoints: [header]}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 62, offset: 1.267s, duration: 55.886s, targets: [0], mode: frozen}
    - {kind: sparse_blocks, slot: 62, offset: 6.271s, duration: 50.882s}
    - {kind: reorg, slot: 62, offset: 8.688s, depth: 8, lower_head: true}
    - {kind: revert, slot: 62, offset: 8.7s}
    - {kind: upstream_down, slot: 62, offset: 11.102s, duration: 12.337s, targets: [1]}
    - {kind: reorg, slot: 63, offset: 5.564s, depth: 9}
