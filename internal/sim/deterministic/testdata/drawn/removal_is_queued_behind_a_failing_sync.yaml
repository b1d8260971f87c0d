name: removal_is_queued_behind_a_failing_sync
seed: 9101386
first_slot: 31
slot_count: 13
warmup: 4s
request_bound: 3s
chain: {slot_duration: 2s, slots_per_epoch: 8, lifecycles: {"0": {deposit_epoch: "0", activation_epoch: "0", exit_epoch: "9"}, "15": {deposit_epoch: "32", activation_epoch: "37", exit_epoch: "18446744073709551615"}}, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0.5, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [500ms, 500ms, 500ms, 396ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, knows_network: true, max_procs: 2}
upstreams: {count: 2, per_operator: 2, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{clock_offset: 500ms, import_delay: 428ms, max_latency: 3s, v1_only: true, sends_head_first: true, missing_endpoints: [header]}, {clock_offset: -500ms, import_delay: 296ms, max_latency: 3s, zero_sync_distance: true, v1_only: true, sends_head_first: true}]}
subscribers: {definitions: true, groups: [{behavior: reconnecting, count: 1, period: 3.093s, delay: 1.394s}]}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: failing_sync, slot: 37, offset: 1.997s, duration: 38.687s, targets: [1]}
    - {kind: failing_sync, slot: 37, offset: 1.997s, duration: 38.687s, targets: [2]}
    - {kind: remove_validators, slot: 40, offset: 667.855269ms, duration: 6.151s, targets: [2], validators: ["13", "11", "5", "7"]}
    - {kind: remove_validators, slot: 40, offset: 692ms, duration: 26.705s, targets: [2], validators: ["10"]}
