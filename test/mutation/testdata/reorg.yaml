description: A reorg that changes every duty, with slow upstreams.
first_slot: 130
slot_count: 4
warmup: 6s
chain: {slot_duration: 4s}
topology: {validator_count: 1000, cluster_count: 100, operator_count: 4}
upstreams: {count: 3, per_operator: 3, latency_p50: 150ms, latency_p99: 180ms}
queries: {rate: 500}
faults:
  - {kind: reorg, slot: 131, offset: 3950ms, depth: 40}
