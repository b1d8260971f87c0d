description: A standby replaces each primary for an epoch, and the primary returns inside a slot.
slot_count: 56
chain: {slot_duration: 12s, sync_committee_size: 4}
topology: {validator_count: 32, cluster_count: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms}
queries: {rate: 4}
faults:
  - {kind: standby, targets: [0], slot: 130, duration: 393s}
  - {kind: standby, targets: [1], slot: 131, duration: 393s}
  - {kind: standby, targets: [2], slot: 132, duration: 393s}
  - {kind: standby, targets: [3], slot: 133, duration: 393s}
