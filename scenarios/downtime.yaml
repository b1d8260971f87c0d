description: >-
  With 120,000 validators, 12 s slots and one operator dead, the other three restart across an epoch's start, after
  downtimes of 0.1 s to half an epoch. Every duty that is due 6 s after a start must fire.
first_slot: 111
slot_count: 22
warmup: 24s
request_bound: 2s
chain: {slot_duration: 12s, slots_per_epoch: 32}
topology: {validator_count: 120000, cluster_count: 10000, operator_count: 4}
clocks: {operator_errors: [-500ms, 500ms, 0s]}
upstreams: {count: 2, per_operator: 2, latency_p50: 20ms, latency_p99: 200ms}
queries: {rate: 50}
faults:
  - {kind: kill, targets: [3], slot: 100}
  - {kind: terminate, targets: [0], slot: 112, offset: 10s, duration: 192s}
  - {kind: kill, targets: [1], slot: 115, offset: 3s, duration: 100ms}
  - {kind: kill, targets: [2], slot: 118, offset: 10s, duration: 5s}
  - {kind: terminate, targets: [1], slot: 121, offset: 2s, duration: 30s}
  - {kind: kill, targets: [1], slot: 127, offset: 9s, duration: 5s}
  - {kind: terminate, targets: [2], slot: 127, offset: 10s, duration: 1500ms}
  - {kind: kill, targets: [1], slot: 130, offset: 5s, duration: 2s}
