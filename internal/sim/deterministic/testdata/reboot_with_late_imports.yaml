description: After a reboot, three upstreams report distance 0 and import each block late.
slot_count: 16
chain: {slot_duration: 12s, sync_committee_size: 4}
topology: {validator_count: 32, cluster_count: 2}
upstreams: {count: 3, per_operator: 3, same_order: true, latency_p50: 5ms, latency_p99: 30ms, nodes: [{zero_sync_distance: true, import_delay: 2500ms}, {zero_sync_distance: true, import_delay: 2500ms}, {zero_sync_distance: true, import_delay: 2500ms}]}
queries: {rate: 4}
faults:
  - {kind: reboot, targets: [0, 1, 2, 3], slot: 123, duration: 1s}
