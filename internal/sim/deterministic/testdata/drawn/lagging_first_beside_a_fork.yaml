slot_count: 30
topology: {validator_count: 16, cluster_count: 2}
chain: {sync_committee_size: 2}
queries: {rate: 8}
upstreams: {count: 2, per_operator: 2, same_order: true}
faults:
  - {kind: upstream, targets: [0], slot: 120, mode: lagging}
  - {kind: upstream, targets: [1], slot: 135, mode: minority_fork}
