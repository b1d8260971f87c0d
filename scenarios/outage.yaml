base: demo
description: All upstreams are cut off from slot 126 to slot 161, which covers epoch 4. Resolved duties still fire.
slot_count: 50
faults:
  - {kind: upstream, mode: cut_off, targets: [0, 1, 2], slot: 126, duration: 70s}
