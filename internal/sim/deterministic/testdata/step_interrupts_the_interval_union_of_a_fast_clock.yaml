name: step_interrupts_the_interval_union_of_a_fast_clock
seed: 256
first_slot: 64
slot_count: 36
request_bound: 1s
chain: {slot_duration: 2s, slots_per_epoch: 8, fulu_epoch: 1000, epochs_per_sync_period: 4, sync_committee_size: 1, empty_slot_probability: 0.3, late_block_probability: 0}
topology: {validator_count: 16, cluster_count: 2}
daemon: {knows_network: true}
queries: {rate: 1}
upstreams: {count: 3, per_operator: 3, latency_p50: 5ms, latency_p99: 30ms}
faults:
  - {kind: clock_step, slot: 70, offset: 1000ms, targets: [0], step: 4741ms}
  - {kind: reboot, slot: 70, offset: 1000ms, duration: 1s, targets: [0]}
  - {kind: clock_step, slot: 75, offset: 771ms, duration: 2759ms, targets: [0], step: 5000ms}
  - {kind: clock_step, slot: 77, offset: 472ms, targets: [0], step: -4741ms}
  - {kind: standby, slot: 77, offset: 472ms, duration: 8000ms, targets: [0]}
