name: reorg_empties_an_epoch_during_a_downtime
seed: 2
first_slot: 62
slot_count: 28
warmup: 1s
request_bound: 1s
chain: {slot_duration: 2s, slots_per_epoch: 8, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0.5, late_block_probability: 0.5}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [-500ms, -500ms, -500ms, 500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, knows_network: true, max_procs: 2}
upstreams: {count: 4, per_operator: 4, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{clock_offset: -500ms, max_latency: 1s, zero_sync_distance: true, missing_endpoints: [finality]}, {clock_offset: -500ms, import_delay: 93ms, max_latency: 1s, sends_head_first: true}, {clock_offset: 500ms, import_delay: 164ms, max_latency: 1s, zero_sync_distance: true, omits_date: true, missing_endpoints: [header]}, {clock_offset: 495ms, max_latency: 1s, v1_only: true, sends_head_first: true, missing_endpoints: [header]}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: reorg, slot: 75, offset: 1.053s, depth: 5}
    - {kind: sparse_blocks, slot: 77, offset: 850ms, duration: 23.113s, block_interval: 12}
    - {kind: reorg, slot: 77, offset: 1.694s, depth: 15, lower_head: true}
    - {kind: restore, slot: 80, offset: 870ms, duration: 8.678s, targets: [3], backup_age: 6.665919485s}
