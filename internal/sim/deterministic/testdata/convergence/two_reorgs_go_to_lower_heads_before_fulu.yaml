description: Two announced reorgs each remove one block, and empty slots follow.
first_slot: 90
slot_count: 6
warmup: 20s
chain: {slot_duration: 2s, slots_per_epoch: 8, sync_committee_size: 4, payload_committee_size: 2, fulu_epoch: 100}
topology: {validator_count: 32, cluster_count: 2}
upstreams: {count: 1, per_operator: 1, same_order: true, latency_p50: 5ms, latency_p99: 30ms}
queries: {rate: 4}
faults:
  - {kind: sparse_blocks, slot: 89, duration: 8s}
  - {kind: reorg, slot: 88, offset: 1200ms, depth: 1, lower_head: true}
  - {kind: reorg, slot: 89, offset: 1200ms, depth: 1, lower_head: true}
