description: A new store has two upstreams, so there is no majority. The second is on another chain, and the first decides.
slot_count: 24
warmup: 20s
chain: {slot_duration: 2s, sync_committee_size: 4}
topology: {validator_count: 32, cluster_count: 2}
upstreams: {count: 2, per_operator: 2, same_order: true, latency_p50: 5ms, latency_p99: 30ms}
queries: {rate: 8}
faults:
  - {kind: upstream, mode: other_chain, targets: [1], slot: 0}
