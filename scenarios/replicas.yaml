description: One operator is three replicas and a gateway, and another is dead. Each replica and the gateway fail in turn, and then two replicas at once.
first_slot: 122
slot_count: 19
warmup: 6s
# A replica that has lost its history does not attest for the rest of the epoch.
chain: {slot_duration: 2s, slots_per_epoch: 4, sync_committee_size: 32}
topology: {validator_count: 400, cluster_count: 100}
replicas: {enabled: true, subscribers: [{behavior: reconnecting, count: 1, period: 3s, delay: 5s}]}
upstreams: {count: 4, lists: [[0], [1], [2], [3], [3], [3]], latency_p50: 5ms, latency_p99: 30ms}
queries: {rate: 100}
faults:
  - {kind: kill, targets: [5], slot: 100}
  - {kind: kill, targets: [1], slot: 122, offset: 600ms, trigger: firing, duration: 300ms}
  - {kind: gateway_kill, targets: [0], slot: 124, offset: 100ms, trigger: firing, duration: 10ms}
  - {kind: pause, targets: [2], slot: 125, duration: 1900ms}
  - {kind: wipe, targets: [0], slot: 126, offset: 1s, duration: 100ms}
  - {kind: gateway_overlap, targets: [0], slot: 127, duration: 5s}
  - {kind: gateway_terminate, targets: [0], slot: 128, offset: 600ms, trigger: firing, duration: 10ms}
  - {kind: link_stalled, targets: [1], slot: 130, duration: 1900ms}
  - {kind: stalled_disk, targets: [2], slot: 131, offset: 100ms, duration: 1800ms}
  - {kind: upstream, targets: [1], slot: 132, offset: 500ms, mode: minority_fork, duration: 3s}
  - {kind: clock_step, targets: [1], slot: 134, step: -5s, duration: 2s}
  - {kind: terminate, targets: [0, 2], slot: 138, duration: 4500ms}
