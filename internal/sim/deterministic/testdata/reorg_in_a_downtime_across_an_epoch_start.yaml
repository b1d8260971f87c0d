# The process starts 100 ms into slot 170, whose aggregations are due 7.9 s later.
name: reorg_in_a_downtime_across_an_epoch_start
first_slot: 150
slot_count: 24
warmup: 300s
chain: {slot_duration: 12s, sync_committee_size: 8}
topology: {validator_count: 64, cluster_count: 1}
faults:
  - {kind: terminate, targets: [0], slot: 155, offset: 100ms, duration: 180s}
  - {kind: reorg, slot: 156, depth: 40}
