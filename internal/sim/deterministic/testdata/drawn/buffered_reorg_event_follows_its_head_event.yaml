# No genesis response arrives, and the head event has named the root in use.
name: buffered_reorg_event_follows_its_head_event
seed: 10553
first_slot: 466
slot_count: 16
warmup: 1s
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 32, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [303ms, -271ms, 238ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, max_procs: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{clock_offset: -500ms, import_delay: 143ms, max_latency: 3s, zero_sync_distance: true, sends_head_first: true}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 474, offset: 149ms, duration: 12m56.008s, targets: [0], mode: stalled_body}
    - {kind: upstream_down, slot: 476, offset: 3.916s, duration: 79ms, targets: [0]}
    - {kind: reorg, slot: 481, offset: 3.744s, depth: 3}
