description: Each kill follows a firing, and its restart is just before the deadline.
slot_count: 40
chain: {slot_duration: 2s, sync_committee_size: 4}
topology: {validator_count: 32, cluster_count: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms}
queries: {rate: 8}
clocks: {operator_errors: [0s, 0s, 0s, 0s]}
faults:
  - {kind: kill, targets: [2], slot: 125, offset: 1100ms, duration: 392ms}
  - {kind: kill, targets: [2], slot: 129, offset: 1100ms, duration: 393ms}
  - {kind: kill, targets: [2], slot: 133, offset: 1100ms, duration: 394ms}
  - {kind: kill, targets: [2], slot: 137, offset: 1100ms, duration: 395ms}
  - {kind: kill, targets: [2], slot: 141, offset: 1100ms, duration: 396ms}
  - {kind: kill, targets: [2], slot: 145, offset: 1100ms, duration: 397ms}
  - {kind: kill, targets: [2], slot: 149, offset: 1100ms, duration: 398ms}
  - {kind: kill, targets: [2], slot: 153, offset: 1100ms, duration: 399ms}
