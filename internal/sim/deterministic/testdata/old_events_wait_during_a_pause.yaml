description: Head events wait during a pause. A reorg follows them without an event, and probes are slow.
slot_count: 30
chain: {slot_duration: 2s, sync_committee_size: 4}
topology: {validator_count: 32, cluster_count: 2}
upstreams: {latency_p50: 5ms, latency_p99: 30ms}
queries: {rate: 100}
faults:
  - {kind: pause, targets: [0, 1, 2, 3], slot: 130, duration: 20s}
  - {kind: upstream, mode: stream_stalled, targets: [0], slot: 133, duration: 20s}
  - {kind: upstream, mode: slow, targets: [0], slot: 133, duration: 20s, delay: 900ms}
  - {kind: reorg, slot: 134, depth: 70}
