description: Without a stream, an epoch's last block is orphaned, a probe sees its parent as the head, and later blocks build on that parent.
first_slot: 98
slot_count: 6
warmup: 30s
chain: {slot_duration: 2s, slots_per_epoch: 8, sync_committee_size: 4, payload_committee_size: 2}
topology: {validator_count: 32, cluster_count: 2}
upstreams: {count: 1, per_operator: 1, same_order: true, latency_p50: 5ms, latency_p99: 30ms}
queries: {rate: 4}
faults:
  - {kind: upstream, targets: [0], slot: 0, mode: error, endpoint: events, status_code: 403}
  - {kind: sparse_blocks, slot: 88, duration: 8s}
  - {kind: reorg, slot: 88, offset: 1200ms, depth: 1, lower_head: true}
