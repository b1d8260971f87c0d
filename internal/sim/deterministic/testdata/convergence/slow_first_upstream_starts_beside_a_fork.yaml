description: Each response of the canonical first upstream takes 1.5 s. The second answers at once from a fork.
first_slot: 83
slot_count: 13
warmup: 24s
chain: {slot_duration: 12s, slots_per_epoch: 8, sync_committee_size: 4, payload_committee_size: 2}
topology: {validator_count: 32, cluster_count: 2}
upstreams: {count: 2, per_operator: 2, same_order: true, latency_p50: 5ms, latency_p99: 30ms}
queries: {rate: 4}
faults:
  - {kind: upstream, targets: [0], slot: 0, mode: slow, delay: 1500ms}
  - {kind: upstream, targets: [1], slot: 70, mode: minority_fork}
