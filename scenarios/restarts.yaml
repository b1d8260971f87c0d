base: demo
description: With one operator dead, the other three crash, upgrade and reboot as they fire, also while upstreams are slow or absent.
first_slot: 124
slot_count: 20
warmup: 6s
topology: {validator_count: 4000, cluster_count: 1000, operator_count: 4}
upstreams: {count: 2, per_operator: 2, latency_p50: 20ms, latency_p99: 200ms}
subscribers: {groups: [{behavior: reconnecting, count: 2, period: 3s, delay: 2500ms}]}
queries: {rate: 200}
faults:
  - {kind: kill, targets: [3], slot: 100}
  - {kind: kill, targets: [0], slot: 125, trigger: firing, duration: 50ms}
  - {kind: terminate, targets: [1], slot: 126, trigger: firing, duration: 200ms}
  - {kind: kill, targets: [2], slot: 127, trigger: epoch_boundary, duration: 50ms}
  # Inside the epoch and after its first block, so that a reboot need not cost the rest of its attestations.
  - {kind: reboot, targets: [1], slot: 133, trigger: firing, duration: 500ms}
  - {kind: upstream, targets: [0, 1], slot: 134, mode: slow, delay: 3s, duration: 8s}
  - {kind: kill, targets: [2], slot: 134, offset: 600ms, trigger: firing, duration: 50ms}
  - {kind: terminate, targets: [0], slot: 135, trigger: firing, duration: 200ms}
  - {kind: upstream_down, targets: [0, 1], slot: 138, duration: 8s}
  - {kind: kill, targets: [1], slot: 138, offset: 600ms, trigger: firing, duration: 50ms}
  - {kind: terminate, targets: [2], slot: 139, trigger: firing, duration: 200ms}
  - {kind: reboot, targets: [0], slot: 139, offset: 1s, trigger: firing, duration: 500ms}
