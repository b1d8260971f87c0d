description: The only upstream answers in 900 ms, and a reorg changes every set.
first_slot: 149
slot_count: 8
chain: {slot_duration: 2s, sync_committee_size: 4}
topology: {validator_count: 32, cluster_count: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 900ms, latency_p99: 900ms}
queries: {rate: 8}
warmup: 40s
request_bound: 2s
faults:
  - {kind: reorg, slot: 150, offset: 1s, depth: 70}
