name: wrong_step_follows_an_interval_union
seed: 1
first_slot: 64
slot_count: 50
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 8, fulu_epoch: 0, epochs_per_sync_period: 4, sync_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {validator_count: 16, cluster_count: 2}
clocks: {operator_errors: [0s, 0s, 0s, 0s]}
daemon: {knows_network: true}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms}
faults:
  - {kind: upstream, slot: 66, targets: [0], mode: wrong_clock, step: -1500ms}
  - {kind: reboot, slot: 70, duration: 2s, targets: [0]}
  - {kind: upstream_down, slot: 96, offset: 9s, duration: 10s, targets: [0]}
  - {kind: clock_step, slot: 97, offset: 1s, duration: 3s, targets: [0], step: 92s}
  - {kind: standby, slot: 99, duration: 140s, targets: [0]}
