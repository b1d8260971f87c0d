description: At a reboot, two frozen upstreams have clocks that are 60 s fast. The healthy one sends no Date header.
first_slot: 64
slot_count: 60
request_bound: 1s
topology: {validator_count: 16, cluster_count: 2}
chain: {slot_duration: 12s, slots_per_epoch: 8, sync_committee_size: 1, empty_slot_probability: 0}
upstreams: {count: 3, per_operator: 3, nodes: [{omits_date: true}, {}, {}]}
faults:
  - {kind: upstream, slot: 66, targets: [1, 2], mode: frozen}
  - {kind: upstream, slot: 90, targets: [1, 2], mode: wrong_clock, step: 1m}
  - {kind: reboot, slot: 90, offset: 3s, duration: 4s, targets: [0]}
