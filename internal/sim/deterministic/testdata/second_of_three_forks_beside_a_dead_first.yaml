# The two upstreams that answer have the same input as with their roles exchanged, so neither root may be used.
name: second_of_three_forks_beside_a_dead_first
first_slot: 130
slot_count: 16
warmup: 60s
topology: {validator_count: 16, cluster_count: 1}
upstreams: {count: 3, per_operator: 3, same_order: true}
faults:
  - {kind: upstream, mode: cut_off, targets: [0], slot: 110}
  - {kind: upstream, mode: minority_fork, targets: [1], slot: 135}
