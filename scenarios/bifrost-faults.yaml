base: bifrost
description: Whole machines fail around three epoch boundaries, one site per boundary, and a rolling restart follows.
first_slot: 120
slot_count: 104
faults:
  - {kind: reboot, machines: [0], slot: 127, trigger: epoch_boundary, duration: 4s}
  - {kind: wipe, machines: [4], slot: 127, duration: 20s}
  - {kind: restore, machines: [8], slot: 128, backup_age: 10s, duration: 4s}
  - {kind: slow_disk, machines: [1], slot: 160, latency: 400ms, duration: 12s}
  - {kind: full_disk, machines: [5], slot: 160, duration: 12s}
  - {kind: stalled_disk, machines: [9], slot: 160, duration: 12s}
  - {kind: pause, machines: [2], slot: 191, duration: 12s}
  - {kind: clock_step, machines: [6], slot: 191, step: 4h, duration: 12s}
  - {kind: clock_step, machines: [10], slot: 191, step: -5s, duration: 12s}
  - {kind: terminate, sites: [0], slot: 204, duration: 200ms}
  - {kind: terminate, sites: [1], slot: 209, duration: 200ms}
  - {kind: terminate, sites: [2], slot: 214, duration: 200ms}
  - {kind: terminate, sites: [3], slot: 219, duration: 200ms}
