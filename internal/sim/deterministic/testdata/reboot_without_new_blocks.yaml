description: No block follows a reboot for 20 slots.
slot_count: 40
chain: {slot_duration: 2s, sync_committee_size: 4}
topology: {validator_count: 32, cluster_count: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms, nodes: [{zero_sync_distance: true}]}
queries: {rate: 8}
faults:
  - {kind: sparse_blocks, slot: 132, duration: 40s}
  - {kind: reboot, targets: [0, 1, 2, 3], slot: 133, duration: 1s}
