description: At a restart, the fastest of three upstreams has the right genesis and a wrong slot duration.
slot_count: 50
chain: {slot_duration: 2s, sync_committee_size: 4}
topology: {validator_count: 32, cluster_count: 2}
upstreams: {count: 3, per_operator: 3, same_order: true, latency_p50: 50ms, latency_p99: 50ms, nodes: [{latency_p50: 1ms}]}
queries: {rate: 8}
faults:
  - {kind: upstream, mode: wrong_spec, targets: [0], slot: 130}
  - {kind: kill, targets: [0, 1, 2, 3], slot: 131, duration: 1s}
