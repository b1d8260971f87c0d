description: A frozen upstream catches up without an event, and answers probes slowly.
slot_count: 80
chain: {slot_duration: 2s, sync_committee_size: 4}
topology: {validator_count: 32, cluster_count: 2}
upstreams: {count: 2, per_operator: 2, same_order: true, latency_p50: 5ms, latency_p99: 30ms}
queries: {rate: 8}
faults:
  - {kind: upstream, mode: frozen, targets: [0], slot: 125, duration: 70s}
  - {kind: upstream, mode: stream_stalled, targets: [0], slot: 160, duration: 60s}
  - {kind: upstream, mode: slow, targets: [0], slot: 160, duration: 60s, delay: 2900ms}
