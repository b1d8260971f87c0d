description: Two reorgs without events follow each other while probes overtake one another.
slot_count: 50
chain: {slot_duration: 2s, sync_committee_size: 4}
topology: {validator_count: 32, cluster_count: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 400ms, latency_p99: 3s, nodes: [{max_latency: 3s}]}
queries: {rate: 8}
faults:
  - {kind: upstream, mode: stream_stalled, targets: [0], slot: 135, duration: 60s}
  - {kind: reorg, slot: 140, offset: 500ms, depth: 70}
  - {kind: reorg, slot: 140, offset: 1s, depth: 70}
  - {kind: reorg, slot: 146, offset: 500ms, depth: 70}
  - {kind: reorg, slot: 146, offset: 1s, depth: 70}
  - {kind: reorg, slot: 152, offset: 500ms, depth: 70}
  - {kind: reorg, slot: 152, offset: 1s, depth: 70}
  - {kind: reorg, slot: 158, offset: 500ms, depth: 70}
  - {kind: reorg, slot: 158, offset: 1s, depth: 70}
