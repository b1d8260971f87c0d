description: A subscriber leaves inside a slot. The gateway restarts and reads that slot's votes in another order, and the subscriber returns in the next slot.
seed: 939
first_slot: 182
slot_count: 19
warmup: 1s
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 16, lifecycles: {"0": {deposit_epoch: "0", activation_epoch: "0", exit_epoch: "0"}, "15": {deposit_epoch: "6", activation_epoch: "11", exit_epoch: "18446744073709551615"}}, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "0", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0.03, late_block_probability: 0.05}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
replicas: {enabled: true, gateway_errors: [500ms], subscribers: [{behavior: reconnecting, count: 1, period: 140ms, delay: 15.732s}]}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [-430ms, -500ms, 500ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, knows_network: true, max_procs: 2}
upstreams: {count: 7, per_operator: 7, lists: [[0, 1], [2, 3], [4, 5], [6], [6], [6]], latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{max_latency: 3s}, {clock_offset: -500ms, import_delay: 1.001s, max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}, {clock_offset: 500ms, import_delay: 226ms, max_latency: 3s, v1_only: true}, {clock_offset: 150ms, import_delay: 1.946s, max_latency: 3s, zero_sync_distance: true, missing_endpoints: [header]}, {max_latency: 3s}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: reorg, slot: 70, offset: 11.005s, depth: 46}
    - {kind: clock_step, slot: 153, offset: 931.712629ms, duration: 6m5.938s, targets: [0], step: -70ms}
    - {kind: reorg, slot: 184, offset: 10.21s, depth: 26}
    - {kind: clock_step, slot: 187, offset: 1.627s, duration: 2m37.78s, targets: [2], step: -5s}
    - {kind: reboot, slot: 187, offset: 10.609s, duration: 48.241s, targets: [2]}
    - {kind: gateway_terminate, slot: 198, offset: 6.486s, duration: 1.423s, targets: [0]}
