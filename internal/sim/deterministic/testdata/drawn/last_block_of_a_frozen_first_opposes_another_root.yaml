# The first upstream freezes on an epoch's last block, and the second moves to a fork with an earlier one.
name: last_block_of_a_frozen_first_opposes_another_root
seed: 7804
first_slot: 205
slot_count: 22
warmup: 4s
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 16, fulu_epoch: "99", sync_committee_size: 1, empty_slot_probability: 0.5, late_block_probability: 0.05}
topology: {validator_count: 16, cluster_count: 2}
upstreams: {count: 2, per_operator: 2, latency_p50: 150ms, latency_p99: 3s, nodes: [{max_latency: 3s, import_delay: 884ms, sends_head_first: true, v1_only: false, missing_endpoints: []}, {max_latency: 3s, import_delay: 1717ms, sends_head_first: false, v1_only: false, missing_endpoints: []}]}
queries: {rate: 8}
faults:
    - {kind: upstream, slot: 210, offset: 3590ms, duration: 22363ms, targets: [0, 1], mode: minority_fork, depth: 18, probability: 0.3}
    - {kind: upstream, slot: 211, offset: 11060ms, duration: 65474ms, targets: [0], mode: lagging}
    - {kind: upstream, slot: 208, offset: 3142ms, duration: 200181ms, targets: [0], mode: frozen}
    - {kind: upstream, slot: 211, offset: 9692ms, duration: 13533ms, targets: [0], mode: frozen}
    - {kind: reorg, slot: 216, offset: 3381ms, depth: 31, lower_head: false}
    - {kind: kill, slot: 215, offset: 5646ms, duration: 36000ms, targets: [0]}
    - {kind: reboot, slot: 219, offset: 9012ms, duration: 50ms, targets: [1]}
