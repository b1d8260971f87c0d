description: Two replicas return after 16 slots, and one of them has just started. The signer's replay must not wait for that one in each slot.
seed: 7778
first_slot: 46
slot_count: 17
warmup: 4s
chain: {slot_duration: 2s, slots_per_epoch: 16, sync_committee_size: 3}
topology: {validator_count: 16, cluster_count: 2}
replicas: {enabled: true, gateway_errors: [-500ms]}
clocks: {operator_errors: [-500ms, -500ms, 500ms, -500ms]}
daemon: {knows_network: true}
upstreams: {count: 4, lists: [[0], [1], [2], [3], [3], [3]], latency_p50: 5ms, latency_p99: 30ms}
faults:
  - {kind: kill, slot: 40, offset: 315ms, duration: 45.057s, targets: [2]}
  - {kind: link_stalled, slot: 40, offset: 1.335s, duration: 44.057s, targets: [0]}
