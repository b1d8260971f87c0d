description: The first upstream flags each event as optimistic, and for 8 s its responses too. Five slots later the second forks.
first_slot: 89
slot_count: 23
warmup: 26s
chain: {slot_duration: 2s, slots_per_epoch: 8, sync_committee_size: 4, payload_committee_size: 2}
topology: {validator_count: 32, cluster_count: 2}
upstreams: {count: 2, per_operator: 2, same_order: true, latency_p50: 5ms, latency_p99: 30ms}
queries: {rate: 4}
faults:
  - {kind: upstream, targets: [0], slot: 0, mode: brief_optimistic, delay: 1ms}
  - {kind: upstream, targets: [0], slot: 80, mode: optimistic, duration: 8s}
  - {kind: upstream, targets: [0], slot: 81, mode: stream_dropped, duration: 2s}
  - {kind: upstream, targets: [1], slot: 89, mode: minority_fork}
