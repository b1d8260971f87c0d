description: Gloas is postponed while the operators are stopped, and the second upstream is down at their next start.
first_slot: 96
slot_count: 16
warmup: 36s
chain: {slot_duration: 2s, slots_per_epoch: 8, sync_committee_size: 4, payload_committee_size: 2, gloas_epoch: 1000}
topology: {validator_count: 32, cluster_count: 2}
upstreams: {count: 2, per_operator: 2, same_order: true, latency_p50: 5ms, latency_p99: 30ms, nodes: [{upgrade_time: 170s, outdated_gloas_epoch: 11}, {upgrade_time: 170s, outdated_gloas_epoch: 11}]}
queries: {rate: 4}
faults:
  - {kind: terminate, targets: [0, 1, 2, 3], slot: 83, offset: 1s, duration: 10s}
  - {kind: upstream_down, targets: [1], slot: 84}
