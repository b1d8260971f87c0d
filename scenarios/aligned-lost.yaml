base: aligned
description: All time sources stop answering after the operators have converged.
faults:
  - {kind: time_server_down, targets: [0, 1, 2, 3], slot: 122}
  - {kind: kill, targets: [2], slot: 125, trigger: firing, duration: 300ms}
