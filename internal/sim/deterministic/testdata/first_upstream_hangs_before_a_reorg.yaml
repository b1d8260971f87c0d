description: Only the second upstream shows a reorg, because the first hangs or is frozen.
slot_count: 100
chain: {slot_duration: 2s, sync_committee_size: 4}
topology: {validator_count: 32, cluster_count: 2}
upstreams: {count: 2, per_operator: 2, same_order: true, latency_p50: 5ms, latency_p99: 30ms}
queries: {rate: 8}
faults:
  - {kind: upstream, mode: hang, targets: [0], slot: 139, duration: 40s}
  - {kind: reorg, slot: 140, offset: 1s, depth: 70}
  - {kind: upstream, mode: frozen, targets: [0], slot: 180, duration: 60s}
  - {kind: reorg, slot: 183, offset: 1s, depth: 70}
