description: The upstream has no stream. Its proxy answers 502 while it is upgraded to a release that schedules Gloas.
first_slot: 96
slot_count: 16
warmup: 36s
chain: {slot_duration: 2s, slots_per_epoch: 8, sync_committee_size: 4, payload_committee_size: 2, gloas_epoch: 12}
topology: {validator_count: 32, cluster_count: 2}
upstreams: {count: 1, per_operator: 1, same_order: true, latency_p50: 5ms, latency_p99: 30ms, nodes: [{upgrade_time: 168s}]}
queries: {rate: 4}
faults:
  - {kind: upstream, targets: [0], slot: 0, mode: error, endpoint: events, status_code: 403}
  - {kind: upstream, targets: [0], slot: 82, mode: error, status_code: 502, duration: 7s}
