name: wiped_store_beside_a_dead_and_a_lagging_upstream
seed: 9801715
first_slot: 500
slot_count: 60
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 32, fulu_epoch: 0, epochs_per_sync_period: 4, sync_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {validator_count: 16, cluster_count: 2}
daemon: {knows_network: true}
upstreams: {count: 2, per_operator: 2, latency_p50: 5ms, latency_p99: 30ms}
faults:
  - {kind: upstream, slot: 502, targets: [0], mode: cut_off}
  - {kind: upstream, slot: 506, targets: [1], mode: restarted, depth: 64}
  - {kind: wipe, slot: 519, duration: 2s, targets: [2]}
