description: The only upstream's clock is 1.2 s fast from before the first start, with three right time sources.
slot_count: 80
chain: {slot_duration: 2s, sync_committee_size: 4}
topology: {validator_count: 32, cluster_count: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms, nodes: [{}]}
queries: {rate: 8}
time_servers: [{}, {}, {}]
faults:
  - {kind: upstream, mode: wrong_clock, targets: [0], slot: 0, step: 1200ms}
