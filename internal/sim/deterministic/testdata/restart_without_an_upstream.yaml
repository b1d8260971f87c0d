description: Operators restart while every request takes 3 s, and while every request fails.
slot_count: 44
chain: {slot_duration: 2s, sync_committee_size: 4}
topology: {validator_count: 32, cluster_count: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms}
queries: {rate: 8}
faults:
  - {kind: upstream, mode: slow, targets: [0], slot: 134, duration: 16s, delay: 3s}
  - {kind: kill, targets: [0], slot: 135, duration: 100ms}
  - {kind: upstream, mode: cut_off, targets: [0], slot: 146, duration: 16s}
  - {kind: terminate, targets: [1], slot: 147, duration: 100ms}
