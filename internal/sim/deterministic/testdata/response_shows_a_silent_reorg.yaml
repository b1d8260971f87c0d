description: After a reorg that the stream omits, a proposer response names the new root while probes are slow.
slot_count: 50
chain: {slot_duration: 12s, sync_committee_size: 4, fulu_epoch: 100}
topology: {validator_count: 32, cluster_count: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms}
queries: {rate: 4}
faults:
  - {kind: upstream, mode: stream_stalled, targets: [0], slot: 159, duration: 60s}
  - {kind: upstream, mode: slow, targets: [0], slot: 159, duration: 30s, endpoint: attester, delay: 2500ms}
  - {kind: upstream, mode: slow, targets: [0], slot: 159, duration: 30s, endpoint: header, delay: 2500ms}
  - {kind: reorg, slot: 159, offset: 11s, depth: 40}
