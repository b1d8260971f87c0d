description: The upgraded first upstream restarts across the Gloas fork, beside a second one that does not know the fork.
first_slot: 135
slot_count: 25
warmup: 34s
chain: {slot_duration: 2s, slots_per_epoch: 16, sync_committee_size: 4, payload_committee_size: 2, gloas_epoch: 8}
topology: {validator_count: 32, cluster_count: 2}
upstreams: {count: 2, per_operator: 2, same_order: true, latency_p50: 5ms, latency_p99: 30ms, nodes: [{}, {upgrade_time: 1h}]}
queries: {rate: 40}
faults:
  - {kind: upstream_down, targets: [0], slot: 124, offset: 1s, duration: 12s}
