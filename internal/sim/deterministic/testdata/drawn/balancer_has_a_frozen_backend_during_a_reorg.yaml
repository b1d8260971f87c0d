name: balancer_has_a_frozen_backend_during_a_reorg
seed: 5521
first_slot: 16000029
slot_count: 188
warmup: 24s
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 32, sync_committee_size: 3, empty_slot_probability: 0, late_block_probability: 0, epochs_per_sync_period: 4, payload_committee_size: 1}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [500ms, -252ms, 233ms, -100ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, commit_lead: 100ms, max_procs: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{clock_offset: -500ms, max_latency: 3s, zero_sync_distance: true, v1_only: true}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 16000210, offset: 900ms, duration: 2m4.609s, targets: [0], mode: frozen, backend: 1}
    - {kind: reboot, slot: 16000210, offset: 1.61s, duration: 4.97s, targets: [2]}
    - {kind: reorg, slot: 16000210, offset: 3.473s, depth: 79}
