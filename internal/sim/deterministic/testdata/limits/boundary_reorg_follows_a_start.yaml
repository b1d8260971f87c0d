# The epoch begins in a downtime, and a reorg replaces its predecessor's last block 20 ms after the start. The attesters'
# root stays, but the fence's permission is revoked.
name: boundary_reorg_follows_a_start
seed: 1
first_slot: 4003
slot_count: 12
warmup: 10s
chain: {slot_duration: 6s, slots_per_epoch: 8, sync_committee_size: 1, empty_slot_probability: 0}
topology: {validator_count: 16, cluster_count: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms}
faults:
    - {kind: kill, slot: 4007, offset: 4s, duration: 5s, targets: [0]}
    - {kind: reorg, slot: 4008, offset: 3020ms, depth: 2}
