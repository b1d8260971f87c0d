description: The primary stores the set of epoch 17, under which a standby attests. A reorg moves those attestations before the primary returns.
slot_count: 24
chain: {slot_duration: 12s, slots_per_epoch: 8, sync_committee_size: 4}
topology: {validator_count: 32, cluster_count: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms, nodes: [{missing_endpoints: [finality]}]}
queries: {rate: 1}
faults:
  - {kind: standby, targets: [0], slot: 134, duration: 70s}
  - {kind: reorg, slot: 139, offset: 9s, depth: 15}
