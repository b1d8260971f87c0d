description: A reorg without events changes only the next epoch's root, 14 s before the epoch ends.
slot_count: 44
chain: {slot_duration: 12s, sync_committee_size: 4}
topology: {validator_count: 32, cluster_count: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms}
queries: {rate: 4}
faults:
  - {kind: upstream, mode: stream_stalled, targets: [0], slot: 158, duration: 60s, offset: 9s}
  - {kind: reorg, slot: 158, offset: 10s, depth: 35}
