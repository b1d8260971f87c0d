description: The second vote arrives 200 ms after its slot, which the slow clock of the gateway still shows.
topology: {validator_count: 16, cluster_count: 2}
chain: {slot_duration: 12s, slots_per_epoch: 4, sync_committee_size: 2}
upstreams: {count: 4, lists: [[0], [1], [2], [3], [3], [3]]}
queries: {rate: 2}
slot_count: 4
replicas: {enabled: true, gateway_errors: [-500ms]}
faults:
  - {kind: kill, targets: [2], slot: 100}
  - {kind: link_stalled, targets: [0], slot: 121, offset: 7s, duration: 5200ms}
