# The healthy first upstream has no headers and a buffered stream. The headers refute a claim of the forked second.
name: refuted_claim_of_a_fork_costs_the_first_no_vote
seed: 5545
first_slot: 198
slot_count: 22
warmup: 4s
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 16, fulu_epoch: "99", sync_committee_size: 1, empty_slot_probability: 0.03, late_block_probability: 0.05}
topology: {validator_count: 16, cluster_count: 2}
upstreams: {count: 2, per_operator: 2, latency_p50: 5ms, latency_p99: 30ms, nodes: [{max_latency: 1s, import_delay: 2195ms, sends_head_first: true, v1_only: false, missing_endpoints: [header]}, {max_latency: 1s, import_delay: 0ms, sends_head_first: true, v1_only: false, missing_endpoints: []}]}
queries: {rate: 8}
faults:
    - {kind: upstream, slot: 207, offset: 11388ms, duration: 1317ms, targets: [1], mode: lagging}
    - {kind: upstream, slot: 207, offset: 1838ms, duration: 138748ms, targets: [0, 1], mode: stream_buffered}
    - {kind: upstream, slot: 203, offset: 2593ms, duration: 155856ms, targets: [1], mode: minority_fork, depth: 33, probability: 1}
    - {kind: reorg, slot: 209, offset: 10664ms, depth: 10, lower_head: false}
    - {kind: kill, slot: 203, offset: 5477ms, duration: 50ms, targets: [0]}
    - {kind: pause, slot: 204, offset: 7956ms, duration: 50ms, targets: [1]}
