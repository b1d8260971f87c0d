base: bifrost
description: A quarter of the main job's operators and upstreams start and see its reorg, on one machine in two minutes.
first_slot: 126
slot_count: 7
warmup: 12s
chain: {slot_duration: 12s}
topology: {validator_count: 12000, cluster_count: 3000, operator_count: 50}
upstreams: {count: 4}
subscribers: {groups: []}
queries: {rate: 200}
faults:
  - {kind: unjustified, slot: 96}
  - {kind: reorg, slot: 131, offset: 3s, depth: 38}
