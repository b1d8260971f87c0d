description: After a wipe the only upstream reported twice the slot duration. The process kept that chain after the upstream's correction.
seed: 305
first_slot: 33
slot_count: 166
warmup: 24s
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 8, sync_committee_size: 3, empty_slot_probability: 0, late_block_probability: 0, epochs_per_sync_period: 4, payload_committee_size: 1}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [-496ms, 213ms, 335ms, 500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, knows_network: true, max_procs: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{max_latency: 1s}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
  - {kind: wipe, slot: 170, offset: 10.767s, duration: 47.451s, targets: [3]}
  - {kind: remove_validators, slot: 171, offset: 3.502088473s, duration: 47.468s, targets: [3], validators: ["4", "4", "4"]}
  - {kind: upstream, slot: 172, offset: 9.049s, duration: 3m9.929s, targets: [0], mode: wrong_spec}
