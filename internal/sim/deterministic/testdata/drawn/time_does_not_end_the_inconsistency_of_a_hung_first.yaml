# The first upstream alternates between two branches and then hangs. Its lease outlasts the lease duration after its last contradiction.
name: time_does_not_end_the_inconsistency_of_a_hung_first
seed: 856
first_slot: 198
slot_count: 22
warmup: 4s
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 16, fulu_epoch: "99", sync_committee_size: 1, empty_slot_probability: 0.5, late_block_probability: 0.05}
topology: {validator_count: 16, cluster_count: 2}
upstreams: {count: 2, per_operator: 2, latency_p50: 5ms, latency_p99: 30ms, nodes: [{max_latency: 1s, import_delay: 407ms, sends_head_first: false, v1_only: false, missing_endpoints: []}, {max_latency: 1s, import_delay: 1847ms, sends_head_first: true, v1_only: false, missing_endpoints: []}]}
queries: {rate: 8}
faults:
    - {kind: upstream, slot: 201, offset: 2444ms, duration: 64889ms, targets: [1], mode: minority_fork, depth: 18, probability: 1, backend: 1}
    - {kind: upstream, slot: 205, offset: 11823ms, duration: 156610ms, targets: [1], mode: hang}
    - {kind: upstream, slot: 206, offset: 11419ms, duration: 2338ms, targets: [0, 1], mode: lagging}
    - {kind: reorg, slot: 206, offset: 2054ms, depth: 17, lower_head: true}
    - {kind: reorg, slot: 205, offset: 2986ms, depth: 18, lower_head: true}
    - {kind: sparse_blocks, slot: 205, offset: 4660ms, duration: 48s}
    - {kind: pause, slot: 207, offset: 6660ms, duration: 50ms, targets: [0]}
    - {kind: reboot, slot: 205, offset: 9702ms, duration: 50ms, targets: [1]}
