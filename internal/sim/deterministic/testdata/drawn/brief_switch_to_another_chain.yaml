name: brief_switch_to_another_chain
seed: 9106805
first_slot: 4000752
slot_count: 24
warmup: 24s
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 8, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [500ms, -500ms, 58ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, knows_network: true, max_procs: 2}
upstreams: {count: 3, per_operator: 3, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{clock_offset: -461ms, import_delay: 52ms, max_latency: 3s, zero_sync_distance: true}, {clock_offset: -47ms, max_latency: 3s}, {clock_offset: 466ms, import_delay: 92ms, max_latency: 3s, v1_only: true}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 4000240, offset: 3.637s, targets: [1, 2], mode: inconsistent_body}
    - {kind: upstream, slot: 4000772, offset: 5.052s, duration: 239ms, targets: [0, 1, 2], mode: other_chain}
