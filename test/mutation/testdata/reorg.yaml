description: A reorg that changes every duty, with slow upstreams of which one keeps serving the old branch.
first_slot: 130
slot_count: 6
warmup: 6s
topology: {validator_count: 1000, cluster_count: 100, operator_count: 4}
upstreams: {count: 3, per_operator: 3, latency_p50: 150ms, latency_p99: 180ms}
queries: {rate: 500}
faults:
  - {kind: upstream, mode: old_branch, targets: [0], slot: 131}
  - {kind: reorg, slot: 132, offset: 1950ms, depth: 40}
