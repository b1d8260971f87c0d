name: step_of_a_fast_clock_beside_hung_upstreams
seed: 286
first_slot: 64
slot_count: 36
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 8, fulu_epoch: 1000, epochs_per_sync_period: 4, sync_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {validator_count: 16, cluster_count: 2}
daemon: {knows_network: true}
queries: {rate: 1}
upstreams: {count: 4, per_operator: 4, latency_p50: 5ms, latency_p99: 30ms}
faults:
  - {kind: clock_step, slot: 70, offset: 1000ms, targets: [0], step: 15822ms}
  - {kind: reboot, slot: 70, offset: 1000ms, duration: 1s, targets: [0]}
  - {kind: upstream, slot: 74, offset: 4307ms, duration: 16908ms, targets: [0], mode: hang}
  - {kind: upstream, slot: 74, offset: 4307ms, duration: 17725ms, targets: [1], mode: hang}
  - {kind: upstream, slot: 74, offset: 4307ms, duration: 32972ms, targets: [2], mode: slow, delay: 2500ms}
  - {kind: upstream, slot: 74, offset: 4307ms, duration: 23111ms, targets: [3], mode: hang}
  - {kind: clock_step, slot: 74, offset: 4507ms, duration: 26559ms, targets: [0], step: -1500ms}
  - {kind: clock_step, slot: 75, offset: 2202ms, duration: 45193ms, targets: [0], step: -1500ms}
  - {kind: clock_step, slot: 77, offset: 7666ms, targets: [0], step: -15822ms}
  - {kind: standby, slot: 77, offset: 7666ms, duration: 48000ms, targets: [0]}
