# After a wipe, one backend of the only upstream names each root an epoch early. The other one's root has a header that fits.
name: each_root_of_a_start_needs_its_own_header
seed: 130
first_slot: 202
slot_count: 26
warmup: 4s
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 8, sync_committee_size: 1, empty_slot_probability: 0.03, late_block_probability: 0.05}
topology: {validator_count: 16, cluster_count: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms, nodes: [{max_latency: 1s, v1_only: false, missing_endpoints: []}]}
queries: {rate: 8}
faults:
    - {kind: upstream, slot: 206, offset: 3910ms, duration: 84s, targets: [0], mode: wrong_dependent_root, backend: 1}
    - {kind: kill, slot: 215, offset: 4882ms, duration: 36000ms, targets: [0]}
    - {kind: reboot, slot: 210, offset: 7095ms, duration: 36000ms, targets: [1]}
    - {kind: wipe, slot: 209, offset: 7658ms, duration: 36000ms, targets: [2]}
    - {kind: reboot, slot: 206, offset: 8526ms, duration: 36000ms, targets: [3]}
    - {kind: reorg, slot: 213, offset: 3600ms, depth: 10}
