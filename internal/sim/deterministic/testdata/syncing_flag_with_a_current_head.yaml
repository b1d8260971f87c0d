description: The only upstream keeps is_syncing set while its head is current.
slot_count: 100
chain: {slot_duration: 2s, sync_committee_size: 4}
topology: {validator_count: 32, cluster_count: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms}
queries: {rate: 8}
faults:
  - {kind: upstream, mode: syncing_flag, targets: [0], slot: 125}
