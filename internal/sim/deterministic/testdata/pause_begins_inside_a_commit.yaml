# After the pause, the saved attestations wait for the vote on their root, and the sync messages wait behind their ID.
name: pause_begins_inside_a_commit
seed: 79000098
first_slot: 28
slot_count: 12
warmup: 10s
request_bound: 3s
chain: {slot_duration: 6s, slots_per_epoch: 8, sync_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {validator_count: 16, cluster_count: 2}
upstreams: {count: 3, per_operator: 3, latency_p50: 150ms, latency_p99: 3s}
queries: {rate: 0.1}
faults:
    - {kind: pause, slot: 38, offset: 2.502s, duration: 2.03s, targets: [0]}
