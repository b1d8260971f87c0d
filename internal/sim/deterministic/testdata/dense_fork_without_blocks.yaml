description: Two upstreams follow a sparse canonical chain, and the third a dense fork. All refuse blocks.
slot_count: 80
chain: {slot_duration: 2s, sync_committee_size: 4}
topology: {validator_count: 32, cluster_count: 2}
upstreams: {count: 3, per_operator: 3, same_order: true, latency_p50: 5ms, latency_p99: 30ms,
  nodes: [{missing_endpoints: [blocks]}, {missing_endpoints: [blocks]}, {missing_endpoints: [blocks]}]}
queries: {rate: 8}
faults:
  - {kind: upstream, mode: minority_fork, targets: [2], slot: 130, depth: 70, probability: 1}
  - {kind: sparse_blocks, slot: 135, duration: 100s, block_interval: 12}
