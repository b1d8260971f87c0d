description: A pause of the gateway ends after slot 126's deadline, but before its own clock has left that slot. Replica 0's backlog reaches slot 127 first, replica 1 must reconnect, and replica 2 is dead.
topology: {validator_count: 16, cluster_count: 2}
chain: {slot_duration: 2s, slots_per_epoch: 4, sync_committee_size: 2}
clocks: {operator_errors: [0s, 0s, 0s, 0s]}
upstreams: {count: 4, lists: [[0], [1], [2], [3], [3], [3]]}
queries: {rate: 2}
slot_count: 10
replicas: {enabled: true, gateway_errors: [-400ms]}
faults:
  - {kind: kill, targets: [2], slot: 100}
  - {kind: gateway_pause, targets: [0], slot: 121, offset: 600ms, duration: 12s}
  - {kind: link_down, targets: [1], slot: 121, offset: 700ms, duration: 500ms}
