description: After the signer has performed a duty, the gateway restarts and one voter loses its disk. That replica enters the slot again, and its link stalls before it reports its history as unknown.
topology: {validator_count: 16, cluster_count: 2}
chain: {slot_duration: 12s, slots_per_epoch: 4, sync_committee_size: 2}
upstreams: {count: 4, lists: [[0], [1], [2], [3], [3], [3]]}
queries: {rate: 2}
slot_count: 4
replicas: {enabled: true}
faults:
  - {kind: stalled_disk, targets: [2], slot: 121, duration: 13s}
  - {kind: gateway_kill, targets: [0], slot: 121, offset: 5s, duration: 1s}
  - {kind: wipe, targets: [1], slot: 121, offset: 5s, duration: 500ms}
  - {kind: link_stalled, targets: [1], slot: 121, offset: 10500ms, duration: 4s}
