description: A reload adds validators, and queries arrive while their duties are being fetched.
slot_count: 12
chain: {slot_duration: 2s, slots_per_epoch: 4, sync_committee_size: 4}
topology: {validator_count: 8, cluster_count: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 400ms, latency_p99: 400ms}
queries: {rate: 800}
faults:
  - {kind: remove_validators, targets: [0, 1, 2, 3], slot: 0, duration: 250s, validators: [0, 2, 4, 6]}
