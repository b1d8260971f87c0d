# The lower head is the root of the next epoch.
name: sole_upstream_returns_to_an_ancestor_without_an_event
seed: 10201
first_slot: 4000162
slot_count: 17
warmup: 24s
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 8, altair_epoch: "500011", fulu_epoch: "500059", gloas_epoch: "500059", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [125ms, -500ms, 500ms, 500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, knows_network: true, max_procs: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{max_latency: 3s}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 4000058, offset: 10.775s, targets: [0], mode: stream_dropped}
    - {kind: sparse_blocks, slot: 4000175, offset: 2.676s, duration: 2m41.567s}
    - {kind: reorg, slot: 4000175, offset: 5.26s, depth: 1, lower_head: true}
