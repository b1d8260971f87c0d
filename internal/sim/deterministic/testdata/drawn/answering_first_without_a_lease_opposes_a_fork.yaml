# The first upstream restarts before the boundary, and answers without confirming a root. The second moves to a fork.
name: answering_first_without_a_lease_opposes_a_fork
seed: 5146
first_slot: 198
slot_count: 22
warmup: 4s
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 8, fulu_epoch: "99", sync_committee_size: 1, empty_slot_probability: 0.5, late_block_probability: 0.05}
topology: {validator_count: 16, cluster_count: 2}
upstreams: {count: 2, per_operator: 2, latency_p50: 5ms, latency_p99: 30ms, nodes: [{max_latency: 1s, import_delay: 0ms, sends_head_first: true, v1_only: false, missing_endpoints: []}, {max_latency: 1s, import_delay: 0ms, sends_head_first: true, v1_only: false, missing_endpoints: []}]}
queries: {rate: 8}
faults:
    - {kind: upstream, slot: 205, offset: 10416ms, duration: 221554ms, targets: [1], mode: minority_fork, depth: 17, probability: 1}
    - {kind: upstream, slot: 206, offset: 11234ms, duration: 19029ms, targets: [1], mode: stream_buffered}
    - {kind: upstream, slot: 205, offset: 10043ms, duration: 201420ms, targets: [0], mode: restarted, depth: 5}
    - {kind: reorg, slot: 204, offset: 10924ms, depth: 7, lower_head: false}
    - {kind: reboot, slot: 209, offset: 6092ms, duration: 36000ms, targets: [0]}
    - {kind: pause, slot: 207, offset: 6967ms, duration: 50ms, targets: [1]}
