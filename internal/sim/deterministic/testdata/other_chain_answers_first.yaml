description: A new store has three upstreams. One is on another chain, and the others refuse connections for 100 ms.
slot_count: 24
chain: {slot_duration: 2s, sync_committee_size: 4}
topology: {validator_count: 32, cluster_count: 2}
upstreams: {count: 3, per_operator: 3, same_order: true, latency_p50: 5ms, latency_p99: 30ms}
queries: {rate: 8}
faults:
  - {kind: upstream, mode: other_chain, targets: [0], slot: 0}
  - {kind: upstream, mode: cut_off, targets: [1, 2], slot: 115, duration: 100ms}
