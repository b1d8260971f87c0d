description: The gateway restarts inside a slot. One replica is on a fork, and another's clock is 5 s slow, so it has not named its last duties when the gateway ends the slot.
topology: {validator_count: 16, cluster_count: 2}
chain: {slot_duration: 12s, slots_per_epoch: 4, sync_committee_size: 2}
clocks: {operator_errors: [0s, -500ms, -500ms, 0s]}
upstreams: {count: 4, lists: [[0], [1], [2], [3], [3], [3]]}
queries: {rate: 2}
slot_count: 8
replicas: {enabled: true, gateway_errors: [500ms]}
faults:
  - {kind: upstream, targets: [2], slot: 121, duration: 2m, mode: minority_fork, depth: 9}
  - {kind: clock_step, targets: [0], slot: 122, offset: 6s, duration: 1m, step: -5s}
  - {kind: gateway_kill, targets: [0], slot: 123, offset: 6s, duration: 100ms}
