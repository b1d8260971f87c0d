base: bifrost-faults
description: Faults that another tool applies to real machines inside the declared windows, then a rolling restart.
slot_count: 168
faults:
  # Power loss, and a replacement machine with an empty disk.
  - {kind: reboot, machines: [0], slot: 126, duration: 30s, external: true}
  - {kind: wipe, machines: [4], slot: 126, duration: 120s, external: true}
  - {kind: partition, sites: [0], slot: 189, duration: 24s, external: true}
  - {kind: slow_disk, machines: [1], slot: 221, latency: 2s, duration: 36s, external: true}
  - {kind: full_disk, machines: [5], slot: 221, duration: 36s, external: true}
  - {kind: pause, machines: [2], slot: 253, duration: 24s, external: true}
  - {kind: clock_step, machines: [6], slot: 253, step: 4h, duration: 24s, external: true}
  - {kind: terminate, sites: [0], slot: 268, duration: 200ms}
  - {kind: terminate, sites: [1], slot: 273, duration: 200ms}
  - {kind: terminate, sites: [2], slot: 278, duration: 200ms}
  - {kind: terminate, sites: [3], slot: 283, duration: 200ms}
