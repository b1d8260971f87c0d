description: The first upstream is a balancer with a backend that froze long ago, and both streams lose events.
seed: 1
chain: {sync_committee_size: 1}
topology: {validator_count: 16, cluster_count: 2}
queries: {rate: 8}
slot_count: 64
upstreams: {count: 2, per_operator: 2, same_order: true, latency_p50: 150ms, latency_p99: 3s}
request_bound: 3s
faults:
  - {kind: upstream, slot: 40, targets: [0], mode: frozen, backend: 1}
  - {kind: upstream, slot: 122, targets: [0, 1], mode: stream_lossy}
