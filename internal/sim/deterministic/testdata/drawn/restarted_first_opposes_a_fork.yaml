# The first upstream restarts 5 slots behind and catches up slowly, and the second moves to a fork.
name: restarted_first_opposes_a_fork
seed: 1104
first_slot: 202
slot_count: 22
warmup: 4s
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 8, fulu_epoch: "0", sync_committee_size: 1, empty_slot_probability: 0.5, late_block_probability: 0.05}
topology: {validator_count: 16, cluster_count: 2}
upstreams: {count: 2, per_operator: 2, latency_p50: 150ms, latency_p99: 3s, nodes: [{max_latency: 3s, import_delay: 0ms, sends_head_first: false, v1_only: false, missing_endpoints: []}, {max_latency: 3s, import_delay: 0ms, sends_head_first: true, v1_only: true, missing_endpoints: []}]}
queries: {rate: 8}
faults:
    - {kind: upstream, slot: 205, offset: 4522ms, duration: 52000ms, targets: [1], mode: minority_fork, depth: 17, probability: 1}
    - {kind: upstream, slot: 205, offset: 3748ms, duration: 217987ms, targets: [0], mode: restarted, depth: 5}
    - {kind: upstream, slot: 208, offset: 8897ms, duration: 1433ms, targets: [1], mode: lagging, backend: 2}
    - {kind: reorg, slot: 212, offset: 2439ms, depth: 18, lower_head: false}
    - {kind: sparse_blocks, slot: 211, offset: 8942ms, duration: 96s}
    - {kind: pause, slot: 215, offset: 9284ms, duration: 36000ms, targets: [0]}
    - {kind: kill, slot: 207, offset: 4192ms, duration: 50ms, targets: [1]}
