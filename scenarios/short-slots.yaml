base: demo
description: Slots shorten from 12 s to 10 s at slot 128, while one operator is dead and the other three crash, upgrade and reboot.
first_slot: 125
slot_count: 10
warmup: 14s
chain: {slot_duration: 12s, gloas_epoch: 0, short_slot_epoch: 4, short_slot_duration: 10s}
topology: {validator_count: 4000, cluster_count: 1000, operator_count: 4}
faults:
  - {kind: kill, targets: [3], slot: 100}
  - {kind: kill, targets: [0], slot: 126, trigger: firing, duration: 50ms}
  - {kind: kill, targets: [1], slot: 127, trigger: epoch_boundary, duration: 50ms}
  - {kind: terminate, targets: [2], slot: 127, offset: 11s, duration: 3s}
  - {kind: reboot, targets: [0], slot: 130, trigger: firing, duration: 500ms}
  - {kind: upstream_down, targets: [0], slot: 132, duration: 15s}
  - {kind: kill, targets: [1], slot: 132, offset: 1s, trigger: firing, duration: 50ms}
