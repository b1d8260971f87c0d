description: A standby attests in slots 136 to 139. After the primary's return a reorg moves those attestations, and the primary restarts.
slot_count: 24
chain: {slot_duration: 12s, slots_per_epoch: 8, sync_committee_size: 4}
topology: {validator_count: 32, cluster_count: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms, nodes: [{missing_endpoints: [finality]}]}
queries: {rate: 1}
faults:
  - {kind: standby, targets: [0], slot: 129, duration: 130s}
  - {kind: reorg, slot: 141, depth: 16}
  - {kind: kill, targets: [0], slot: 141, offset: 2s, duration: 1s}
