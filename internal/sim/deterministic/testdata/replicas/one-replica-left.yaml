description: With two replicas dead, the third sends its votes again after a reconnection and a restart.
topology: {validator_count: 16, cluster_count: 2}
chain: {slot_duration: 12s, slots_per_epoch: 4, sync_committee_size: 2}
upstreams: {count: 4, lists: [[0], [1], [2], [3], [3], [3]]}
queries: {rate: 2}
slot_count: 6
replicas: {enabled: true}
faults:
  - {kind: kill, targets: [0, 1], slot: 121, duration: 40s}
  - {kind: link_down, targets: [2], slot: 122, offset: 5s, duration: 1s}
  - {kind: kill, targets: [2], slot: 123, offset: 5s, duration: 100ms}
