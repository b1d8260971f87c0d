description: The only upstream hangs, so the operators are not told of a later reorg.
first_slot: 130
slot_count: 7
warmup: 4s
topology: {validator_count: 1000, cluster_count: 100, operator_count: 4}
faults:
  - {kind: upstream, mode: hang, targets: [0], slot: 130, offset: 1s}
  - {kind: reorg, slot: 133, offset: 1950ms, depth: 40}
