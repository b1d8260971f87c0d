base: bifrost
description: The whole collective with 120,000 validators starts, crosses an epoch boundary, and has a reorg that changes every duty.
first_slot: 122
slot_count: 20
warmup: 40s
chain: {slot_duration: 12s}
topology: {validator_count: 120000, cluster_count: 30000}
upstreams: {count: 16}
faults:
  - {kind: unjustified, slot: 96}
  # The attestations of this slot are due 1 s later.
  - {kind: reorg, slot: 133, offset: 3s, depth: 40}
