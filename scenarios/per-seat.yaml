base: bifrost
description: 40,000 processes of four validators start at once, run an epoch, and then refetch every duty after a reorg.
first_slot: 128
slot_count: 60
warmup: 90s
topology: {layout: per_seat, cluster_size_skew: 0, machine_count: 40}
daemon: {max_procs: 1}
upstreams: {count: 32, per_operator: 2, capacity: 2000}
subscribers: {groups: []}
faults:
  # In the second half of epoch 5 every process also holds epoch 6, so it refetches four sets.
  - {kind: reorg, slot: 177, offset: 1900ms, depth: 54}
