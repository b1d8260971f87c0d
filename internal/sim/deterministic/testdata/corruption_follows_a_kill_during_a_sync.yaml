# A kill leaves a record unsynced, and the next process replays it. After a corruption of that frame, no miss is derived.
name: corruption_follows_a_kill_during_a_sync
seed: 2
first_slot: 44
slot_count: 12
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 8, sync_committee_size: 1, empty_slot_probability: 0}
topology: {validator_count: 16, cluster_count: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms}
queries: {rate: 0.1}
faults:
  - {kind: kill, slot: 48, offset: 8500ms, duration: 100ms, targets: [0, 1, 2, 3]}
  - {kind: stalled_disk, slot: 48, offset: 9s, duration: 14s, targets: [0, 1, 2, 3]}
  - {kind: kill, slot: 49, offset: 10s, duration: 661ms, targets: [0, 1, 2, 3]}
  - {kind: corrupt, slot: 52, offset: 10s, duration: 2s, targets: [0, 1, 2, 3]}
