description: The first of two upstreams restarts four slots behind, and keeps that lag across an epoch boundary.
first_slot: 86
slot_count: 18
warmup: 16s
chain: {slot_duration: 2s, slots_per_epoch: 8, sync_committee_size: 4, payload_committee_size: 2, fulu_epoch: 100}
topology: {validator_count: 32, cluster_count: 2}
upstreams: {count: 2, per_operator: 2, same_order: true, latency_p50: 5ms, latency_p99: 30ms}
queries: {rate: 4}
faults:
  - {kind: upstream, targets: [0], slot: 84, mode: restarted, depth: 4, duration: 1h}
