name: majority_replaces_a_chain_with_old_heads
seed: 1
first_slot: 64
slot_count: 24
chain: {slot_duration: 2s, slots_per_epoch: 32}
topology: {validator_count: 16, cluster_count: 1}
upstreams: {count: 1, per_operator: 1}
queries: {rate: 0}
faults:
    - {kind: upstream, slot: 0, targets: [0], mode: lagging, delay: 24s}
    - {kind: upstream, slot: 76, duration: 4s, targets: [0], mode: other_chain}
