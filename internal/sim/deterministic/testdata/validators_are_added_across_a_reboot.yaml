description: Validators are added across a reboot.
slot_count: 50
chain: {slot_duration: 2s, sync_committee_size: 4}
topology: {validator_count: 32, cluster_count: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms}
queries: {rate: 8}
faults:
  - {kind: remove_validators, targets: [0], slot: 0, duration: 269s, validators: [0, 1, 2, 3, 4, 5, 6, 7]}
  - {kind: reboot, targets: [0], slot: 134, duration: 2s}
