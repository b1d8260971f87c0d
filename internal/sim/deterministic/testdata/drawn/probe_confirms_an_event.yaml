description: A probe discarded the event that it confirmed.
seed: 6431
first_slot: 119
slot_count: 1000
warmup: 24s
chain: {slot_duration: 12s, slots_per_epoch: 32, sync_committee_size: 1, epochs_per_sync_period: 4, payload_committee_size: 1, empty_slot_probability: 0.5, late_block_probability: 0.5, altair_epoch: 0, fulu_epoch: 0, gloas_epoch: 0, lifecycles: {0: {exit_epoch: 24}, 15: {deposit_epoch: 8, activation_epoch: 13, exit_epoch: 18446744073709551615}}}
topology: {validator_count: 16, cluster_count: 2}
clocks: {max_rate_ppm: 100, operator_errors: [0ms, 500ms, 500ms, 268ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {retention: 20m0s}
queries: {rate: 1.33}
upstreams: {count: 3, per_operator: 3, same_order: true, latency_p50: 150ms, latency_p99: 3s, nodes: [{clock_offset: -492ms, max_latency: 3s, v1_only: true, omits_date: true, sends_head_first: true}, {clock_offset: -500ms, max_latency: 3s, v1_only: false, omits_date: true, sends_head_first: false}, {clock_offset: 500ms, max_latency: 3s, v1_only: false, omits_date: true, sends_head_first: true}]}
time_servers: [{request_delay: 5ms, response_delay: 2ms}, {request_delay: 5ms, response_delay: 2ms}, {request_delay: 5ms, response_delay: 2ms}]
faults:
  - {kind: clock_step, slot: 118, offset: 5.885s, duration: 49.401s, step: 5s, trigger: firing, targets: [1, 3, 2, 0]}
  - {kind: reorg, slot: 119, offset: 5.138s, depth: 2}
  - {kind: reorg, slot: 119, offset: 7.815s, depth: 2}
  - {kind: time_server_error, slot: 120, offset: 7.42s, duration: 3m48.575s, step: -24h0m0s, targets: [1]}
  - {kind: pause, slot: 161, offset: 802ms, duration: 51.694s, trigger: firing, targets: [1, 2, 3]}
  - {kind: pause, slot: 161, offset: 1.627s, duration: 252ms, trigger: firing, targets: [0, 3, 1, 2]}
  - {kind: reorg, slot: 161, offset: 4.217s, depth: 28, lower_head: true}
  - {kind: clock_step, slot: 161, offset: 6.767s, duration: 4.562s, step: 5s, trigger: firing, targets: [0, 1, 3, 2]}
  - {kind: upstream, slot: 161, offset: 11.003s, duration: 3m22.638s, mode: hang, endpoint: sync, targets: [0]}
  - {kind: terminate, slot: 183, offset: 6.399s, duration: 214ms, targets: [3, 1, 0, 2]}
  - {kind: pause, slot: 212, offset: 7.552s, duration: 418ms, trigger: firing, targets: [3]}
  - {kind: full_disk, slot: 215, offset: 5.932s, duration: 7.46s, trigger: firing, targets: [3]}
  - {kind: clock_step, slot: 237, offset: 9.805s, duration: 1m1.827s, step: -4h0m0s, targets: [1, 0]}
  - {kind: suspend, slot: 255, offset: 11.2s, duration: 1m13.861s, trigger: firing, targets: [0, 2, 3, 1]}
  - {kind: slow_disk, slot: 255, offset: 11.313s, duration: 996ms, latency: 400ms, trigger: firing, targets: [3, 1, 0, 2]}
  - {kind: upstream, slot: 272, offset: 6.573s, duration: 1.655s, mode: frozen, targets: [0, 1, 2]}
  - {kind: reorg, slot: 273, offset: 10.607s, depth: 27}
  - {kind: time_server_error, slot: 287, offset: 3.992s, duration: 1m8.995s, step: -24h0m0s, targets: [1]}
  - {kind: upstream, slot: 287, offset: 11.032s, duration: 245ms, mode: frozen, targets: [0, 1]}
  - {kind: pause, slot: 288, offset: 594ms, duration: 2m48.618s, targets: [2]}
  - {kind: time_server_error, slot: 288, offset: 5.71s, duration: 1m32.421s, step: -24h0m0s, targets: [2]}
  - {kind: reorg, slot: 289, offset: 76ms, depth: 12}
  - {kind: reorg, slot: 303, offset: 1.122s, depth: 3, lower_head: true}
  - {kind: reorg, slot: 320, offset: 1.154s, depth: 53}
  - {kind: reorg, slot: 345, offset: 2.485s, depth: 1}
  - {kind: time_server_error, slot: 345, offset: 10.55s, duration: 1m24.933s, step: -24h0m0s, targets: [0]}
  - {kind: upstream, slot: 346, offset: 1.554s, duration: 130ms, mode: old_branch, delay: 92ms, targets: [1]}
  - {kind: reorg, slot: 346, offset: 1.561s, depth: 2}
  - {kind: reorg, slot: 346, offset: 7.402s, depth: 82, lower_head: true}
  - {kind: upstream, slot: 351, offset: 11.128s, duration: 8m59.077s, mode: stream_lossy, targets: [0]}
  - {kind: upstream, slot: 352, offset: 831ms, duration: 1m17.242s, mode: error, endpoint: ptc, status_code: 400, targets: [0, 1, 2]}
  - {kind: upstream, slot: 408, offset: 6.81s, duration: 557ms, mode: cut_off, targets: [0]}
  - {kind: reorg, slot: 409, offset: 4.691s, depth: 73}
  - {kind: reorg, slot: 481, offset: 7.445s, depth: 33}
  - {kind: upstream, slot: 483, offset: 2.612s, duration: 52.117s, mode: stream_stalled, targets: [0, 1, 2]}
  - {kind: reorg, slot: 485, offset: 1.476s, depth: 78, lower_head: true}
  - {kind: revert, slot: 490, offset: 3.798s}
  - {kind: revert, slot: 579, offset: 2.488s}
  - {kind: time_server_error, slot: 598, offset: 11.584s, duration: 5m58.881s, step: 24h0m0s, targets: [0]}
  - {kind: upstream, slot: 599, offset: 4.793s, duration: 873ms, mode: syncing, targets: [0, 1, 2]}
  - {kind: reorg, slot: 599, offset: 5.909s, depth: 94, lower_head: true}
  - {kind: remove_validators, slot: 601, offset: 4.001s, duration: 9m46.827s, validators: [0], targets: [3]}
  - {kind: reorg, slot: 601, offset: 6.09s, depth: 77}
  - {kind: reorg, slot: 653, offset: 5.403s, depth: 51}
  - {kind: time_server_down, slot: 654, offset: 10.263s, duration: 1m5.78s, targets: [0, 1, 2]}
  - {kind: reorg, slot: 671, offset: 11.388s, depth: 33}
  - {kind: reorg, slot: 685, offset: 969ms, depth: 1}
  - {kind: slow_disk, slot: 687, offset: 3.976s, duration: 1.458s, latency: 400ms, trigger: firing, targets: [0]}
  - {kind: terminate, slot: 688, offset: 2.81s, duration: 33.868s, trigger: firing, targets: [0]}
  - {kind: time_server_error, slot: 688, offset: 8.624s, duration: 1m4.189s, step: -24h0m0s, targets: [0, 1, 2]}
  - {kind: reorg, slot: 703, offset: 10.506s, depth: 3, lower_head: true}
  - {kind: reorg, slot: 735, offset: 11.911s, depth: 3}
  - {kind: upstream, slot: 735, offset: 11.911s, duration: 88ms, mode: reorg_without_head, targets: [2]}
  - {kind: upstream, slot: 735, offset: 11.911s, duration: 2.194s, mode: old_branch, delay: 2.194s, targets: [2]}
  - {kind: upstream, slot: 797, offset: 11.492s, duration: 2.547s, mode: inconsistent_body, targets: [0]}
  - {kind: suspend, slot: 799, offset: 11.469s, duration: 5.757s, targets: [2]}
  - {kind: upstream, slot: 820, offset: 8.949s, duration: 1.191s, mode: inconsistent_body, targets: [0, 1, 2]}
  - {kind: upstream, slot: 820, offset: 8.956s, duration: 8m7.157s, mode: error, endpoint: version, status_code: 429, targets: [1, 2]}
  - {kind: upstream, slot: 822, offset: 2.859s, duration: 20.867s, mode: cut_off, targets: [0, 1, 2]}
  - {kind: pause, slot: 822, offset: 3.05s, duration: 10m27.028s, targets: [1, 2, 3, 0]}
  - {kind: time_server_down, slot: 822, offset: 5.019s, duration: 1m4.73s, targets: [0, 1, 2]}
  - {kind: suspend, slot: 832, offset: 14ms, duration: 240ms, targets: [3]}
  - {kind: reorg, slot: 863, offset: 11.72s, depth: 3}
  - {kind: upstream, slot: 863, offset: 11.72s, duration: 279ms, mode: reorg_without_head, targets: [0, 1, 2]}
  - {kind: time_server_down, slot: 878, offset: 4.667s, duration: 1m5.484s, targets: [0]}
  - {kind: reorg, slot: 895, offset: 11.47s, depth: 59, lower_head: true}
  - {kind: upstream, slot: 895, offset: 11.47s, duration: 529ms, mode: reorg_without_head, targets: [0, 1, 2]}
  - {kind: upstream, slot: 895, offset: 11.47s, duration: 7.721s, mode: old_branch, delay: 7.721s, targets: [0, 1, 2]}
  - {kind: revert, slot: 896, offset: 993ms}
  - {kind: full_disk, slot: 896, offset: 1.2s, duration: 110ms, trigger: firing, targets: [0, 3, 2, 1]}
  - {kind: upstream, slot: 904, offset: 11.461s, duration: 13m10.301s, mode: stream_stalled, targets: [1]}
  - {kind: full_disk, slot: 987, offset: 1.93s, duration: 733ms, targets: [0]}
  - {kind: time_server_error, slot: 987, offset: 4.653s, duration: 1m20.377s, step: -24h0m0s, targets: [0, 1, 2]}
  - {kind: reorg, slot: 988, offset: 5.678s, depth: 43}
  - {kind: suspend, slot: 988, offset: 7.975s, duration: 1m29.04s, trigger: firing, targets: [3, 1]}
  - {kind: suspend, slot: 989, offset: 11.046s, duration: 138ms, trigger: firing, targets: [2, 3, 0]}
  - {kind: reorg, slot: 989, offset: 11.651s, depth: 82}
  - {kind: clock_step, slot: 1055, offset: 6.902s, duration: 1.436s, step: 4h0m0s, targets: [1, 3]}
  - {kind: upstream, slot: 1055, offset: 9.242s, duration: 34.719s, mode: stream_lossy, targets: [1]}
  - {kind: upstream, slot: 1055, offset: 11.607s, duration: 14m19.431s, mode: frozen, targets: [0]}
  - {kind: wipe, slot: 1057, offset: 565ms, duration: 18.008s, trigger: firing, targets: [0]}
  - {kind: reorg, slot: 1057, offset: 4.442s, depth: 2}
  - {kind: reorg, slot: 1059, offset: 2.39s, depth: 74}
