name: corrupt_store_beside_a_failing_and_a_lagging_upstream
seed: 9801883
first_slot: 680
slot_count: 50
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 8, fulu_epoch: 0, epochs_per_sync_period: 4, sync_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {validator_count: 16, cluster_count: 2}
upstreams: {count: 2, per_operator: 2, latency_p50: 5ms, latency_p99: 30ms}
faults:
  - {kind: upstream, slot: 682, targets: [0], mode: truncated_body}
  - {kind: upstream, slot: 684, targets: [1], mode: restarted, depth: 16}
  - {kind: wipe, slot: 703, duration: 2s, targets: [0]}
