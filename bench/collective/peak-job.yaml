base: bifrost
description: The main job at peak load, with a reorg, and then the failure of one replica of every operator. Run it with -replicas.
first_slot: 122
slot_count: 20
warmup: 40s
chain: {slot_duration: 12s}
topology: {validator_count: 120000, cluster_count: 30000}
upstreams: {count: 16}
subscribers:
  groups:
    - {behavior: reconnecting, count: 4, period: 10s, delay: 5s}
    - {behavior: per_cluster, count: 10000}
queries: {rate: 5000}
faults:
  - {kind: unjustified, slot: 96}
  # The attestations of this slot are due 1 s later.
  - {kind: reorg, slot: 133, offset: 3s, depth: 40}
  # Each site's three machines hold the three replicas of its operators.
  - {kind: kill, machines: [0, 1, 2, 3], slot: 136, offset: 3500ms, duration: 24s}
