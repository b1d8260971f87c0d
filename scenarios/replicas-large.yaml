description: Three replicas and a gateway serve 120,000 validators in 12 s slots beside a dead operator, through every fault of one replica or the gateway, and then of two replicas. It takes 20 minutes.
first_slot: 124
slot_count: 94
warmup: 30s
chain: {slot_duration: 12s, empty_slot_probability: 0.03, late_block_probability: 0.05}
topology: {validator_count: 120000, cluster_count: 30000}
replicas: {enabled: true, subscribers: [{behavior: per_cluster, count: 4, period: 40s, delay: 30s}]}
clocks: {max_error: 500ms, early_wakeup: 2ms, early_wakeup_probability: 0.5}
upstreams: {count: 4, lists: [[0], [1], [2], [3], [3], [3]], latency_p50: 150ms, latency_p99: 3s}
queries: {rate: 400}
# Epochs start at slots 128, 160 and 192. A replica that has lost its history does not attest until the next one.
faults:
  - {kind: kill, targets: [5], slot: 100}
  - {kind: kill, targets: [1], slot: 125, offset: 2s, trigger: firing, duration: 1s}
  - {kind: gateway_kill, targets: [0], slot: 127, offset: 2s, trigger: firing, duration: 100ms}
  - {kind: pause, targets: [2], slot: 129, offset: 2s, duration: 20s}
  - {kind: link_down, targets: [0], slot: 133, duration: 18s}
  - {kind: link_stalled, targets: [0], slot: 135, offset: 2s, duration: 20s}
  - {kind: stalled_disk, targets: [1], slot: 138, duration: 20s}
  - {kind: full_disk, targets: [2], slot: 141, duration: 20s}
  - {kind: terminate, targets: [0], slot: 144, offset: 2s, trigger: firing, duration: 2s}
  - {kind: terminate, targets: [1], slot: 147, offset: 2s, trigger: firing, duration: 2s}
  - {kind: terminate, targets: [2], slot: 150, offset: 2s, trigger: firing, duration: 2s}
  - {kind: gateway_overlap, targets: [0], slot: 153, offset: 5s, duration: 30s}
  - {kind: gateway_terminate, targets: [0], slot: 154, offset: 2s, trigger: firing, duration: 12s}
  - {kind: wipe, targets: [1], slot: 157, offset: 2s, trigger: firing, duration: 1s}
  - {kind: upstream, targets: [2], slot: 163, mode: minority_fork, duration: 48s}
  - {kind: gateway_kill, targets: [0], slot: 165, offset: 5s, duration: 1s}
  - {kind: upstream_down, targets: [0], slot: 171, duration: 36s}
  - {kind: clock_step, targets: [1], slot: 177, step: -5s, duration: 24s}
  - {kind: gateway_kill, targets: [0], slot: 183, offset: 6s, trigger: firing, duration: 100ms}
  - {kind: restore, targets: [0], slot: 188, offset: 2s, trigger: firing, backup_age: 2m, duration: 1s}
  - {kind: clock_step, targets: [2], slot: 196, step: 18s, duration: 24s}
  - {kind: gateway_pause, targets: [0], slot: 204, offset: 3s, duration: 3s}
  - {kind: slow_disk, targets: [1], slot: 206, latency: 400ms, duration: 24s}
  - {kind: kill, targets: [0, 1], slot: 211, duration: 24s}
