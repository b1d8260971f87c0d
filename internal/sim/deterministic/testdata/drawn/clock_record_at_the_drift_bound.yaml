description: The clock record held an estimate at the drift bound, which then drifted.
seed: 3849881
first_slot: 4
slot_count: 60
warmup: 4s
chain: {slot_duration: 2s, slots_per_epoch: 8, sync_committee_size: 3, epochs_per_sync_period: 4, payload_committee_size: 1, empty_slot_probability: 0.5, late_block_probability: 0.5, altair_epoch: 0, fulu_epoch: 3, lifecycles: {0: {exit_epoch: 3}, 15: {deposit_epoch: 2, activation_epoch: 7, exit_epoch: 18446744073709551615}}}
topology: {validator_count: 16, cluster_count: 2}
clocks: {max_rate_ppm: 100, operator_errors: [-500ms, -500ms, -327ms, 453ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {retention: 3m20s}
queries: {rate: 8.00}
upstreams: {count: 4, per_operator: 4, same_order: true, latency_p50: 5ms, latency_p99: 30ms, nodes: [{clock_offset: -7ms, max_latency: 1s, v1_only: false, omits_date: false, sends_head_first: true}, {clock_offset: 195ms, max_latency: 1s, v1_only: false, omits_date: false, sends_head_first: false}, {clock_offset: 500ms, max_latency: 1s, v1_only: false, omits_date: false, sends_head_first: true}, {clock_offset: 500ms, max_latency: 1s, v1_only: false, omits_date: false, sends_head_first: true}]}
time_servers: [{request_delay: 5ms, response_delay: 2ms}, {request_delay: 5ms, response_delay: 2ms}, {request_delay: 5ms, response_delay: 2ms}]
faults:
  - {kind: time_server_error, slot: 2, offset: 1.869s, duration: 2m2s, step: 400ms, targets: [0]}
  - {kind: clock_step, slot: 8, offset: 257ms, duration: 19.016s, step: -4h0m0s, targets: [2]}
  - {kind: suspend, slot: 8, offset: 1.89s, duration: 953ms, targets: [0, 2, 1, 3]}
  - {kind: upstream, slot: 10, offset: 101ms, duration: 2.695s, mode: oversized_body, targets: [0]}
  - {kind: corrupt, slot: 11, offset: 1.168s, duration: 1.707s, trigger: firing, targets: [2]}
  - {kind: upstream, slot: 48, offset: 1.521s, duration: 121ms, mode: stream_lossy, targets: [0, 1, 2, 3]}
  - {kind: upstream, slot: 56, offset: 1.528s, duration: 43.594s, mode: hang, endpoint: version, targets: [0, 1, 2, 3]}
  - {kind: upstream, slot: 59, offset: 941ms, duration: 563ms, mode: cut_off, targets: [0, 1, 2, 3]}
  - {kind: corrupt, slot: 60, offset: 200ms, duration: 108ms, targets: [0, 1, 2, 3]}
