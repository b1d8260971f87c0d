description: One replica is on a fork, and then one of the other two is dead.
topology: {validator_count: 16, cluster_count: 2}
chain: {slot_duration: 12s, slots_per_epoch: 4, sync_committee_size: 2}
upstreams: {count: 4, lists: [[0], [1], [2], [3], [3], [3]]}
queries: {rate: 2}
slot_count: 12
replicas: {enabled: true}
faults:
  - {kind: upstream, targets: [0], slot: 121, mode: minority_fork}
  - {kind: kill, targets: [1], slot: 126}
