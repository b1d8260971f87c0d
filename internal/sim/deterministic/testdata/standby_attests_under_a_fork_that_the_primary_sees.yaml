# Two of three upstreams follow a fork while a standby runs across an epoch's start. The first stays on it.
name: standby_attests_under_a_fork_that_the_primary_sees
first_slot: 150
slot_count: 42
warmup: 60s
topology: {validator_count: 64, cluster_count: 1}
upstreams: {count: 3, per_operator: 3, same_order: true}
faults:
  - {kind: standby, targets: [0], slot: 155, duration: 30s}
  - {kind: upstream, mode: minority_fork, targets: [0], slot: 155, offset: 100ms}
  - {kind: upstream, mode: minority_fork, targets: [1], slot: 155, offset: 100ms, duration: 28s}
