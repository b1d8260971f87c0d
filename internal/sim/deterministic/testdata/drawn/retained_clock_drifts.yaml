description: A retained clock left its interval at its rate error.
seed: 20092999
first_slot: 20
slot_count: 40
warmup: 4s
chain: {slot_duration: 2s, slots_per_epoch: 32, sync_committee_size: 3, epochs_per_sync_period: 4, payload_committee_size: 1, empty_slot_probability: 0.05, late_block_probability: 0.5, altair_epoch: 0, fulu_epoch: 0, gloas_epoch: 0, lifecycles: {0: {exit_epoch: 1}, 15: {deposit_epoch: 0, activation_epoch: 5, exit_epoch: 18446744073709551615}}}
topology: {validator_count: 16, cluster_count: 2}
clocks: {max_rate_ppm: 100, operator_errors: [-500ms, -491ms, 500ms, 491ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {retention: 3m20s}
queries: {rate: 8.00}
upstreams: {count: 3, per_operator: 3, same_order: true, latency_p50: 150ms, latency_p99: 3s, nodes: [{clock_offset: 337ms, max_latency: 3s, v1_only: false, omits_date: false, sends_head_first: false}, {clock_offset: -138ms, max_latency: 3s, v1_only: true, omits_date: false, sends_head_first: true}, {clock_offset: 477ms, max_latency: 3s, v1_only: false, omits_date: false, sends_head_first: true}]}
time_servers: [{request_delay: 5ms, response_delay: 2ms}]
faults:
  - {kind: clock_step, slot: 25, offset: 347ms, duration: 1m20.976s, step: 5s, trigger: firing, targets: [3, 2, 0]}
  - {kind: terminate, slot: 25, offset: 1.514s, duration: 186ms, trigger: firing, targets: [0, 3, 2, 1]}
  - {kind: upstream, slot: 26, offset: 1.385s, duration: 1.827s, mode: error, status_code: 500, targets: [1]}
  - {kind: upstream, slot: 27, offset: 1.298s, duration: 184ms, mode: old_branch, delay: 127ms, targets: [0, 1, 2]}
  - {kind: reorg, slot: 27, offset: 1.337s, depth: 26, lower_head: true}
  - {kind: revert, slot: 27, offset: 1.521s}
