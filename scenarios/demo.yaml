description: 40,000 validators on 16 operators cross an epoch boundary, a reorg that changes every duty, and a crash. Misses after the reorg are expected.
first_slot: 122
slot_count: 16
warmup: 11s
chain:
  slot_duration: 2s
  slots_per_epoch: 32
  empty_slot_probability: 0.03
  late_block_probability: 0.05
topology:
  validator_count: 40000
  cluster_count: 10000
  operator_count: 16
clocks:
  max_error: 500ms
  max_rate_ppm: 100
  early_wakeup: 2ms
  early_wakeup_probability: 0.5
upstreams:
  count: 3
  per_operator: 3
  latency_p50: 150ms
  latency_p99: 3s
subscribers:
  groups:
    - {behavior: slow, count: 1, delay: 1s}
    - {behavior: stalling, count: 1, period: 4s, delay: 9s}
    - {behavior: reconnecting, count: 2, period: 3s, delay: 2500ms}
    - {behavior: per_cluster, count: 16}
queries:
  rate: 500
faults:
  - {kind: kill, targets: [2], slot: 125, trigger: firing, duration: 300ms}
  # A reorg this deep needs an epoch without justification, unless a third of the stake is slashed.
  - {kind: unjustified, slot: 96}
  # Depth 38 replaces the last block of epoch 2, on which the duties of epoch 4 (slots 128 to 159) depend.
  - {kind: reorg, slot: 131, offset: 1900ms, depth: 38}
