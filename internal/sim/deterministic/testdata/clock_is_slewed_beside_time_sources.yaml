description: A time daemon slews away 400 ms while three time sources are right, and the process pauses across a deadline.
slot_count: 60
chain: {slot_duration: 2s, sync_committee_size: 4}
topology: {validator_count: 32, cluster_count: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms}
queries: {rate: 8}
clocks: {operator_errors: [-400ms, 400ms]}
time_servers: [{}, {}, {}]
faults:
  - {kind: clock_slew, targets: [0], slot: 160, step: 400ms, duration: 4800ms}
  - {kind: clock_slew, targets: [1], slot: 160, step: -400ms, duration: 4800ms}
  - {kind: pause, targets: [0, 1], slot: 163, offset: 1200ms, duration: 900ms}
  - {kind: pause, targets: [0, 1], slot: 165, offset: 1200ms, duration: 900ms}
