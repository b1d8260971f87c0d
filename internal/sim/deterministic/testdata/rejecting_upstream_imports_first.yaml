description: The first upstream rejects every request, and after empty slots imports a block 3 s before the second.
slot_count: 40
chain: {slot_duration: 12s, sync_committee_size: 4}
topology: {validator_count: 32, cluster_count: 2}
upstreams: {count: 2, per_operator: 2, same_order: true, latency_p50: 5ms, latency_p99: 30ms, nodes: [{}, {import_delay: 3s}]}
queries: {rate: 4}
faults:
  - {kind: upstream, mode: error_503, targets: [0], slot: 122}
  - {kind: sparse_blocks, slot: 126, duration: 48s}
  - {kind: sparse_blocks, slot: 140, duration: 120s}
