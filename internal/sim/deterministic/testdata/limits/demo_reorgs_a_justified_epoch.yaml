base: demo
name: demo_reorgs_a_justified_epoch
description: The demo at 400 validators, with a reorg of a justified epoch.
topology: {validator_count: 400, cluster_count: 100}
queries: {rate: 10}
faults:
  - {kind: kill, targets: [2], slot: 125, trigger: firing, duration: 300ms}
  - {kind: reorg, slot: 131, offset: 1900ms, depth: 38}
