name: primary_continues_the_holdover_clock_from_an_old_record
seed: 1009790
first_slot: 64
slot_count: 56
request_bound: 1s
chain: {slot_duration: 2s, slots_per_epoch: 8, fulu_epoch: 0, epochs_per_sync_period: 4, sync_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {validator_count: 16, cluster_count: 2}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [340ms, 0s, 0s, 0s]}
daemon: {commit_lead: 100ms}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms}
time_servers:
  - {error: 0s, request_delay: 1ms, response_delay: 1ms}
faults:
  - {kind: clock_step, slot: 84, offset: 1470ms, targets: [0], step: -5s}
  - {kind: standby, slot: 85, duration: 10s, targets: [0]}
  - {kind: clock_slew, slot: 86, duration: 60s, targets: [0], step: 5s}
