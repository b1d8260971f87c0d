description: Two operators lose power for 10 s, 120 s apart, in one epoch.
slot_count: 44
chain: {slot_duration: 12s, sync_committee_size: 4}
topology: {validator_count: 32, cluster_count: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms}
queries: {rate: 4}
faults:
  - {kind: reboot, targets: [0], slot: 133, duration: 10s}
  - {kind: reboot, targets: [1], slot: 143, duration: 10s}
