description: Without a stream, the last block before the Gloas fork is imported late and then orphaned.
first_slot: 92
slot_count: 12
warmup: 24s
chain: {slot_duration: 2s, slots_per_epoch: 8, sync_committee_size: 4, payload_committee_size: 2, gloas_epoch: 11}
topology: {validator_count: 32, cluster_count: 2}
upstreams: {count: 1, per_operator: 1, same_order: true, latency_p50: 5ms, latency_p99: 30ms, nodes: [{names_earlier_fork_root: true}]}
queries: {rate: 4}
faults:
  - {kind: upstream, targets: [0], slot: 0, mode: error, endpoint: events, status_code: 403}
  - {kind: upstream, targets: [0], slot: 87, mode: lagging, delay: 1700ms, duration: 4s}
  - {kind: sparse_blocks, slot: 88, duration: 2s}
  - {kind: reorg, slot: 88, offset: 1900ms, depth: 1, lower_head: true}
