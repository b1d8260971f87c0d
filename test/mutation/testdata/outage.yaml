description: The only upstream hangs, so the operators are not told of a later reorg.
first_slot: 130
slot_count: 6
warmup: 6s
chain: {slot_duration: 4s}
topology: {validator_count: 1000, cluster_count: 100, operator_count: 4}
faults:
  # The lease lasts 7 s, so slot 132 fires unverified, and every resolved answer in slot 135 is stale.
  - {kind: upstream, mode: hang, targets: [0], slot: 130, offset: 500ms}
  - {kind: reorg, slot: 132, offset: 3950ms, depth: 40}
