description: The gateway restarts after the votes, and between them, while one replica is dead. Another overlaps with it.
topology: {validator_count: 16, cluster_count: 2}
chain: {slot_duration: 12s, slots_per_epoch: 4, sync_committee_size: 2}
upstreams: {count: 4, lists: [[0], [1], [2], [3], [3], [3]]}
queries: {rate: 2}
slot_count: 8
replicas: {enabled: true, subscribers: [{behavior: reconnecting, count: 1, period: 5s, delay: 30s}]}
faults:
  - {kind: kill, targets: [2], slot: 100}
  - {kind: gateway_kill, targets: [0], slot: 121, offset: 3s, duration: 3s}
  - {kind: gateway_kill, targets: [0], slot: 122, offset: 5s, duration: 1s}
  - {kind: gateway_terminate, targets: [0], slot: 123, offset: 3900ms, duration: 50ms}
  - {kind: gateway_overlap, targets: [0], slot: 124, offset: 5s, duration: 20s}
  - {kind: gateway_kill, targets: [0], slot: 125, offset: 1s, duration: 24s}
