description: One of two upstreams freezes, and the other then follows an optimistic fork.
chain: {sync_committee_size: 1}
topology: {validator_count: 16, cluster_count: 2}
queries: {rate: 8}
slot_count: 10
upstreams: {count: 2, per_operator: 2, same_order: true}
faults:
  - {kind: upstream, slot: 122, targets: [1], mode: frozen}
  - {kind: upstream, slot: 124, targets: [0], mode: optimistic_fork, depth: 65}
