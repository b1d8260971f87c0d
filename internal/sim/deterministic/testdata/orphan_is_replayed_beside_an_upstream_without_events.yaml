name: orphan_is_replayed_beside_an_upstream_without_events
seed: 9102947
first_slot: 637
slot_count: 155
warmup: 24s
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 8, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0.03, late_block_probability: 0.05}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [-500ms, 500ms, 119ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, max_procs: 2}
upstreams: {count: 2, per_operator: 2, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{clock_offset: -339ms, max_latency: 3s, missing_endpoints: [header]}, {clock_offset: 500ms, max_latency: 3s, zero_sync_distance: true, v1_only: true, missing_endpoints: [finality]}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 193, offset: 1.629s, targets: [0], mode: stream_stalled}
    - {kind: reorg, slot: 208, offset: 157ms, depth: 2, lower_head: true}
    - {kind: upstream, slot: 304, offset: 1.313s, targets: [1], mode: restarted, depth: 16}
    - {kind: reorg, slot: 578, offset: 1.776s, depth: 4}
    - {kind: revert, slot: 596, offset: 8.527s}
    - {kind: reorg, slot: 638, offset: 2.76s, depth: 16}
