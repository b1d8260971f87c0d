description: The stream ends for good. A reorg then makes a block that it announced the epoch's dependent root.
first_slot: 98
slot_count: 6
warmup: 36s
chain: {slot_duration: 2s, slots_per_epoch: 8, sync_committee_size: 4, payload_committee_size: 2}
topology: {validator_count: 32, cluster_count: 2}
upstreams: {count: 1, per_operator: 1, same_order: true, latency_p50: 5ms, latency_p99: 30ms}
queries: {rate: 4}
faults:
  - {kind: upstream, targets: [0], slot: 88, mode: stream_dropped, offset: 1200ms}
  - {kind: reorg, slot: 88, offset: 1300ms, depth: 1, lower_head: true}
  - {kind: reorg, slot: 88, offset: 1400ms, depth: 1, lower_head: true}
