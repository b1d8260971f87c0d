description: A standby's clock is 5 s fast. It must not fire duties that are due after its primary's fence.
seed: 1
first_slot: 107
slot_count: 500
warmup: 4s
request_bound: 3s
chain: {slot_duration: 2s, slots_per_epoch: 32, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0.5}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [-500ms, 500ms, -500ms, 500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, knows_network: true, max_procs: 2}
upstreams: {count: 2, per_operator: 2, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{max_latency: 3s}, {clock_offset: -500ms, import_delay: 22ms, max_latency: 3s, zero_sync_distance: true, missing_endpoints: [finality]}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: standby, slot: 574, offset: 22ms, duration: 36.65s, targets: [3]}
    - {kind: clock_step, slot: 574, offset: 330ms, targets: [3], step: 5s}
