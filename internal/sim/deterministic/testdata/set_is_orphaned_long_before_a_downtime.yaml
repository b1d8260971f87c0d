description: A reorg orphans a set long before a downtime. Only the attestations that this set puts into the downtime may be lost.
slot_count: 40
first_slot: 124
chain: {slot_duration: 12s, slots_per_epoch: 32, sync_committee_size: 4}
topology: {validator_count: 128, cluster_count: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms, nodes: [{missing_endpoints: [finality]}]}
queries: {rate: 1}
faults:
  - {kind: reorg, slot: 129, depth: 40}
  - {kind: kill, targets: [0], slot: 140, duration: 40s}
