base: demo
description: The demo with a reorg of a justified epoch. The epoch lock then bars the attestations that move.
faults:
  - {kind: kill, targets: [2], slot: 125, trigger: firing, duration: 300ms}
  - {kind: reorg, slot: 131, offset: 1900ms, depth: 38}
