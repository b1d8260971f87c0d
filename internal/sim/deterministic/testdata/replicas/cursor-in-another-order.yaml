description: The gateway is killed between two types of one instant, and returns in the next slot.
topology: {validator_count: 16, cluster_count: 2}
chain: {slot_duration: 12s, slots_per_epoch: 4, sync_committee_size: 2}
upstreams: {count: 4, lists: [[0], [1], [2], [3], [3], [3]]}
queries: {rate: 0}
slot_count: 4
replicas: {enabled: true}
clocks: {operator_errors: [-500ms, 0s, 500ms]}
faults:
  - {kind: wipe, targets: [1], slot: 120, offset: 1s, duration: 1s}
  - {kind: gateway_kill, targets: [0], slot: 121, offset: 4200ms, duration: 12s}
