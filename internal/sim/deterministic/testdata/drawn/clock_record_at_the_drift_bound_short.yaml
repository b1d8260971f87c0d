description: The clock record held an estimate at the drift bound, which then drifted.
seed: 11131418
first_slot: 4
slot_count: 10
warmup: 4s
chain: {slot_duration: 2s, slots_per_epoch: 8, sync_committee_size: 1, epochs_per_sync_period: 4, payload_committee_size: 1, empty_slot_probability: 0.5, late_block_probability: 0, altair_epoch: 0, fulu_epoch: 1, lifecycles: {0: {exit_epoch: 1}, 15: {deposit_epoch: 0, activation_epoch: 5, exit_epoch: 18446744073709551615}}}
topology: {validator_count: 16, cluster_count: 2}
clocks: {max_rate_ppm: 100, operator_errors: [-81ms, -497ms, 500ms, 500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {retention: 3m20s}
queries: {rate: 8.00}
upstreams: {count: 3, per_operator: 3, same_order: true, latency_p50: 5ms, latency_p99: 30ms, nodes: [{clock_offset: -500ms, max_latency: 1s, v1_only: false, omits_date: false, sends_head_first: true}, {clock_offset: -500ms, max_latency: 1s, v1_only: false, omits_date: false, sends_head_first: true}, {clock_offset: -500ms, max_latency: 1s, v1_only: false, omits_date: false, sends_head_first: true}]}
time_servers: [{request_delay: 5ms, response_delay: 2ms}]
faults:
  - {kind: upstream, slot: 8, offset: 597ms, duration: 12.94s, mode: stream_dropped, targets: [1]}
  - {kind: reorg, slot: 8, offset: 1.807s, depth: 2}
  - {kind: wipe, slot: 9, offset: 462ms, duration: 310ms, targets: [1, 3, 2, 0]}
  - {kind: clock_step, slot: 9, offset: 1.033s, duration: 7.2s, step: -5s, trigger: firing, targets: [2, 0, 3]}
  - {kind: suspend, slot: 9, offset: 1.717s, duration: 972ms, targets: [2, 1, 0]}
