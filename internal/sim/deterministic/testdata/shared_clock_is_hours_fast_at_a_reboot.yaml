description: After a reboot, an operator and its upstream are 4 h fast until both are corrected.
slot_count: 100
chain: {slot_duration: 2s, sync_committee_size: 4}
topology: {validator_count: 32, cluster_count: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms}
queries: {rate: 8}
faults:
  - {kind: reboot, targets: [0], slot: 130, duration: 1s}
  - {kind: clock_step, targets: [0], slot: 130, step: 4h, duration: 20s}
  - {kind: upstream, mode: wrong_clock, targets: [0], slot: 130, duration: 20s, step: 4h}
