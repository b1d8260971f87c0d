description: A chain_reorg followed its own head event, and the new root was distrusted for a lease.
seed: 2494
first_slot: 106
slot_count: 1000
warmup: 24s
chain: {slot_duration: 12s, slots_per_epoch: 32, sync_committee_size: 1, epochs_per_sync_period: 4, payload_committee_size: 1, empty_slot_probability: 0.5, late_block_probability: 0.05, altair_epoch: 0, fulu_epoch: 0, gloas_epoch: 32, lifecycles: {0: {exit_epoch: 29}, 15: {deposit_epoch: 14, activation_epoch: 22, exit_epoch: 18446744073709551615}}}
topology: {validator_count: 16, cluster_count: 2}
clocks: {max_rate_ppm: 100, operator_errors: [-500ms, -500ms, 379ms, 0ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {retention: 20m0s}
queries: {rate: 1.33}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms, nodes: [{clock_offset: 500ms, max_latency: 1s, v1_only: false, omits_date: false, sends_head_first: true}]}
faults:
  - {kind: reorg, slot: 105, offset: 11.85s, depth: 1}
  - {kind: reorg, slot: 106, offset: 6.24s, depth: 60}
  - {kind: reorg, slot: 106, offset: 10.698s, depth: 3}
  - {kind: reboot, slot: 108, offset: 3.986s, duration: 1.045s, targets: [0]}
  - {kind: clock_step, slot: 109, offset: 4.409s, duration: 1m39.454s, step: 1ms, targets: [3]}
  - {kind: clock_step, slot: 109, offset: 4.409s, duration: 1m39.454s, step: -379ms, targets: [2]}
  - {kind: clock_step, slot: 109, offset: 4.409s, duration: 1m39.454s, step: 501ms, targets: [1, 0]}
  - {kind: revert, slot: 148, offset: 10.615s}
  - {kind: revert, slot: 163, offset: 6.089s}
  - {kind: reboot, slot: 189, offset: 3.417s, duration: 642ms, trigger: firing, targets: [2, 3, 1, 0]}
  - {kind: reorg, slot: 190, offset: 10.539s, depth: 1}
  - {kind: upstream, slot: 237, offset: 11.597s, duration: 566ms, mode: oversized_body, targets: [0]}
  - {kind: reorg, slot: 238, offset: 1.261s, depth: 24}
  - {kind: reorg, slot: 238, offset: 6.803s, depth: 46}
  - {kind: reorg, slot: 239, offset: 9.646s, depth: 72, lower_head: true}
  - {kind: suspend, slot: 256, offset: 1.448s, duration: 10m30.629s, targets: [0, 3]}
  - {kind: reorg, slot: 287, offset: 11.409s, depth: 1}
  - {kind: upstream, slot: 287, offset: 11.409s, duration: 590ms, mode: reorg_without_head, targets: [0]}
  - {kind: reorg, slot: 325, offset: 7.151s, depth: 25}
  - {kind: terminate, slot: 326, offset: 6.476s, duration: 6.147s, trigger: firing, targets: [1, 0, 3, 2]}
  - {kind: upstream, slot: 353, offset: 5.537s, duration: 13m32.202s, mode: oversized_body, targets: [0]}
  - {kind: upstream, slot: 354, offset: 228ms, duration: 50ms, mode: cut_off, targets: [0]}
  - {kind: upstream, slot: 354, offset: 228ms, duration: 6.151s, mode: other_chain, targets: [0]}
  - {kind: reorg, slot: 354, offset: 9.109s, depth: 83}
  - {kind: revert, slot: 354, offset: 10.19s}
  - {kind: reorg, slot: 452, offset: 6.194s, depth: 2, lower_head: true}
  - {kind: reorg, slot: 452, offset: 9.958s, depth: 82}
  - {kind: remove_validators, slot: 479, offset: 11.243s, duration: 29.375s, validators: [15], targets: [1]}
  - {kind: remove_validators, slot: 479, offset: 11.243s, duration: 29.375s, validators: [0], targets: [3]}
  - {kind: remove_validators, slot: 479, offset: 11.243s, duration: 29.375s, validators: [1], targets: [2]}
  - {kind: remove_validators, slot: 479, offset: 11.243s, duration: 29.375s, validators: [2], targets: [0]}
  - {kind: reorg, slot: 499, offset: 7.63s, depth: 1}
  - {kind: clock_step, slot: 500, offset: 1.795s, duration: 7m44.143s, step: -379ms, trigger: firing, targets: [2]}
  - {kind: clock_step, slot: 500, offset: 1.795s, duration: 7m44.143s, step: 501ms, trigger: firing, targets: [0, 1]}
  - {kind: clock_step, slot: 500, offset: 1.795s, duration: 7m44.143s, step: 1ms, trigger: firing, targets: [3]}
  - {kind: upstream, slot: 500, offset: 5.669s, duration: 2.882s, mode: truncated_body, targets: [0]}
  - {kind: upstream, slot: 501, offset: 11.294s, duration: 295ms, mode: truncated_body, targets: [0]}
  - {kind: upstream, slot: 552, offset: 2.863s, duration: 25.592s, mode: oversized_body, targets: [0]}
  - {kind: upstream, slot: 568, offset: 11.743s, duration: 1m17.238s, mode: hang, endpoint: header, targets: [0]}
  - {kind: upstream, slot: 569, offset: 1.229s, duration: 1m45.907s, mode: stream_lossy, targets: [0]}
  - {kind: clock_step, slot: 569, offset: 8.308s, duration: 4.065s, step: 501ms, trigger: firing, targets: [0, 1]}
  - {kind: clock_step, slot: 569, offset: 8.308s, duration: 4.065s, step: 1ms, trigger: firing, targets: [3]}
  - {kind: clock_step, slot: 569, offset: 8.308s, duration: 4.065s, step: -379ms, trigger: firing, targets: [2]}
  - {kind: upstream, slot: 575, offset: 11.864s, duration: 21.354s, mode: oversized_body, targets: [0]}
  - {kind: reorg, slot: 611, offset: 6.783s, depth: 8}
  - {kind: upstream, slot: 629, offset: 10.47s, duration: 50ms, mode: cut_off, targets: [0]}
  - {kind: upstream, slot: 629, offset: 10.47s, duration: 2m10.044s, mode: other_chain, targets: [0]}
  - {kind: upstream, slot: 630, offset: 34ms, duration: 730ms, mode: hang, targets: [0]}
  - {kind: terminate, slot: 631, offset: 2.104s, duration: 4m50.483s, targets: [1]}
  - {kind: reorg, slot: 631, offset: 9.25s, depth: 48}
  - {kind: reorg, slot: 632, offset: 11.903s, depth: 1}
  - {kind: revert, slot: 633, offset: 6.98s}
  - {kind: reorg, slot: 671, offset: 11.687s, depth: 38}
  - {kind: upstream, slot: 671, offset: 11.687s, duration: 312ms, mode: reorg_without_head, targets: [0]}
  - {kind: upstream, slot: 671, offset: 11.687s, duration: 2.341s, mode: old_branch, delay: 2.341s, targets: [0]}
  - {kind: reorg, slot: 735, offset: 11.51s, depth: 85}
  - {kind: upstream, slot: 735, offset: 11.51s, duration: 489ms, mode: reorg_without_head, targets: [0]}
  - {kind: upstream, slot: 735, offset: 11.51s, duration: 1.09s, mode: old_branch, delay: 1.09s, targets: [0]}
  - {kind: reorg, slot: 737, offset: 7.396s, depth: 2}
  - {kind: reboot, slot: 738, offset: 1.736s, duration: 2m19.931s, targets: [3]}
  - {kind: suspend, slot: 740, offset: 3.544s, duration: 55.881s, trigger: firing, targets: [0, 2, 1, 3]}
  - {kind: reorg, slot: 768, offset: 418ms, depth: 30}
  - {kind: reorg, slot: 768, offset: 833ms, depth: 59, lower_head: true}
  - {kind: upstream, slot: 768, offset: 10.139s, duration: 325ms, mode: truncated_body, targets: [0]}
  - {kind: reorg, slot: 770, offset: 1.847s, depth: 93}
  - {kind: reboot, slot: 784, offset: 4.438s, duration: 20.306s, trigger: firing, targets: [1]}
  - {kind: pause, slot: 785, offset: 224ms, duration: 16m3.572s, trigger: firing, targets: [3]}
  - {kind: reorg, slot: 799, offset: 11.253s, depth: 72}
  - {kind: upstream, slot: 799, offset: 11.253s, duration: 746ms, mode: reorg_without_head, targets: [0]}
  - {kind: pause, slot: 799, offset: 11.588s, duration: 5m7.877s, targets: [1, 0, 3, 2]}
  - {kind: reorg, slot: 831, offset: 11.556s, depth: 38, lower_head: true}
  - {kind: upstream, slot: 831, offset: 11.556s, duration: 443ms, mode: reorg_without_head, targets: [0]}
  - {kind: upstream, slot: 831, offset: 11.556s, duration: 87ms, mode: old_branch, delay: 87ms, targets: [0]}
  - {kind: upstream, slot: 884, offset: 7.776s, duration: 1.297s, mode: cut_off, targets: [0]}
  - {kind: upstream, slot: 896, offset: 337ms, duration: 633ms, mode: truncated_body, targets: [0]}
  - {kind: remove_validators, slot: 896, offset: 369ms, duration: 1.42s, validators: [7], trigger: firing, targets: [1]}
  - {kind: remove_validators, slot: 896, offset: 369ms, duration: 1.42s, validators: [8], trigger: firing, targets: [0]}
  - {kind: remove_validators, slot: 896, offset: 369ms, duration: 1.42s, validators: [9], trigger: firing, targets: [3]}
  - {kind: remove_validators, slot: 896, offset: 369ms, duration: 1.42s, validators: [10], trigger: firing, targets: [2]}
  - {kind: reorg, slot: 907, offset: 7.068s, depth: 1}
  - {kind: clock_step, slot: 907, offset: 11.664s, duration: 38.227s, step: 501ms, targets: [1, 0]}
  - {kind: clock_step, slot: 907, offset: 11.664s, duration: 38.227s, step: 1ms, targets: [3]}
  - {kind: clock_step, slot: 907, offset: 11.664s, duration: 38.227s, step: -379ms, targets: [2]}
  - {kind: reorg, slot: 909, offset: 3.863s, depth: 69}
  - {kind: upstream, slot: 909, offset: 4.944s, duration: 13.839s, mode: cut_off, targets: [0]}
  - {kind: reorg, slot: 909, offset: 7.743s, depth: 2, lower_head: true}
  - {kind: revert, slot: 909, offset: 8.079s}
  - {kind: upstream, slot: 910, offset: 477ms, duration: 8.496s, mode: syncing, targets: [0]}
  - {kind: reorg, slot: 1011, offset: 4.613s, depth: 89, lower_head: true}
  - {kind: remove_validators, slot: 1011, offset: 8.787s, duration: 4.002s, validators: [3], targets: [3]}
  - {kind: remove_validators, slot: 1011, offset: 8.787s, duration: 4.002s, validators: [4], targets: [1]}
  - {kind: upstream, slot: 1011, offset: 9.389s, duration: 2.62s, mode: stream_stalled, targets: [0]}
  - {kind: reorg, slot: 1012, offset: 11.536s, depth: 33}
  - {kind: suspend, slot: 1013, offset: 870ms, duration: 2m45.935s, targets: [3, 0, 2, 1]}
  - {kind: revert, slot: 1062, offset: 9.335s}
  - {kind: clock_step, slot: 1080, offset: 2.639s, duration: 15m27.796s, step: 1ms, trigger: firing, targets: [3]}
  - {kind: upstream, slot: 1081, offset: 1.059s, duration: 7.898s, mode: truncated_body, targets: [0]}
  - {kind: upstream, slot: 1082, offset: 974ms, duration: 50ms, mode: cut_off, targets: [0]}
  - {kind: upstream, slot: 1082, offset: 974ms, duration: 15.634s, mode: other_chain, targets: [0]}
  - {kind: upstream, slot: 1082, offset: 3.049s, duration: 13.848s, mode: reorg_without_head, targets: [0]}
  - {kind: reorg, slot: 1083, offset: 3.237s, depth: 56, lower_head: true}
  - {kind: revert, slot: 1084, offset: 5.085s}
