description: The only upstream has neither proposer v2 nor a stream, and goes down half a slot before an epoch.
first_slot: 86
slot_count: 10
warmup: 16s
chain: {slot_duration: 2s, slots_per_epoch: 8, sync_committee_size: 4, payload_committee_size: 2}
topology: {validator_count: 32, cluster_count: 2}
upstreams: {count: 1, per_operator: 1, same_order: true, latency_p50: 5ms, latency_p99: 30ms, nodes: [{v1_only: true}]}
queries: {rate: 4}
faults:
  - {kind: upstream, targets: [0], slot: 0, mode: error, endpoint: events, status_code: 403}
  - {kind: upstream_down, targets: [0], slot: 87, offset: 1s}
