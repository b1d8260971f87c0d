description: Four standbys end in their third slot, so each marker is just over two slots old. No primary repeats a duty.
slot_count: 24
chain: {slot_duration: 12s, slots_per_epoch: 8, sync_committee_size: 4}
topology: {validator_count: 32, cluster_count: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms}
queries: {rate: 1}
faults:
  - {kind: standby, targets: [0,1,2,3], slot: 134, offset: 4s, duration: 25s}
