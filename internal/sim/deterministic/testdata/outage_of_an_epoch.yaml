description: All upstreams are cut off for an epoch, and later hang for one.
slot_count: 190
chain: {slot_duration: 2s, sync_committee_size: 4}
topology: {validator_count: 32, cluster_count: 2}
upstreams: {count: 3, per_operator: 3, same_order: true, latency_p50: 5ms, latency_p99: 30ms}
queries: {rate: 8}
faults:
  - {kind: upstream, mode: cut_off, targets: [0, 1, 2], slot: 156, duration: 64s}
  - {kind: upstream, mode: hang, targets: [0, 1, 2], slot: 252, duration: 64s}
