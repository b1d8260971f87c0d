description: The wall clock steps by 5 s, and a time daemon slews that away.
slot_count: 80
chain: {slot_duration: 2s, sync_committee_size: 4}
topology: {validator_count: 32, cluster_count: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms}
queries: {rate: 8}
clocks: {operator_errors: [0s, 0s]}
faults:
  - {kind: clock_step, targets: [0], slot: 130, step: 5s}
  - {kind: clock_step, targets: [1], slot: 130, step: -5s}
  - {kind: clock_slew, targets: [0], slot: 135, step: -5s, duration: 60s}
  - {kind: clock_slew, targets: [1], slot: 135, step: 5s, duration: 60s}
