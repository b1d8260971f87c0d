description: A proxy closes each event stream after its headers, and every request takes 1 s.
slot_count: 40
chain: {slot_duration: 12s, sync_committee_size: 4}
topology: {validator_count: 32, cluster_count: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 1s, latency_p99: 1s}
queries: {rate: 4}
request_bound: 2s
faults:
  - {kind: upstream, mode: stream_dropped, targets: [0], slot: 0}
