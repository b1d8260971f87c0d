description: The stream goes silent after a head event, and the root changes later in that slot.
slot_count: 40
chain: {slot_duration: 12s, sync_committee_size: 4}
topology: {validator_count: 32, cluster_count: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms}
queries: {rate: 4}
faults:
  - {kind: upstream, mode: stream_dropped, targets: [0], slot: 140, duration: 60s, offset: 3700ms}
  - {kind: reorg, slot: 140, offset: 3800ms, depth: 70}
