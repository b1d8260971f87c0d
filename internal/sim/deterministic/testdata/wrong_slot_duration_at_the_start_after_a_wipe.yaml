description: After a wipe the only upstream reported twice the slot duration. The process kept that chain after the upstream's correction.
seed: 305
first_slot: 33
slot_count: 166
warmup: 24s
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 8, altair_epoch: "0", fulu_epoch: "5", gloas_epoch: "26", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0.05}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [-496ms, 213ms, 335ms, 500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, knows_network: true, max_procs: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{clock_offset: 500ms, import_delay: 126ms, max_latency: 1s, zero_sync_distance: true, v1_only: true, sends_head_first: true}]}
subscribers: {definitions: true, groups: [{behavior: stalling, count: 1, period: 2.2s, delay: 12m56.788s}]}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
  - {kind: unjustified, slot: 152, offset: 5.23s, duration: 8.982s}
  - {kind: wipe, slot: 170, offset: 10.767s, duration: 47.451s, targets: [0]}
  - {kind: remove_validators, slot: 171, offset: 4.498758199s, duration: 47.468s, targets: [0], validators: ["3", "2", "15", "1"]}
  - {kind: upstream, slot: 172, offset: 9.049s, duration: 3m9.929s, targets: [0], mode: wrong_spec}
