description: The upstream reports a wrong slot duration on a route that hangs. It still serves this chain's roots, so answers are not stale.
slot_count: 16
chain: {sync_committee_size: 4}
topology: {validator_count: 16, cluster_count: 2}
queries: {rate: 8}
faults:
  - {kind: upstream, targets: [0], slot: 122, mode: stream_stalled}
  - {kind: upstream, targets: [0], slot: 122, mode: hang, endpoint: spec}
  - {kind: upstream, targets: [0], slot: 124, mode: wrong_spec}
