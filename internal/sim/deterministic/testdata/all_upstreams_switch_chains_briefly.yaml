description: Both upstreams serve another chain for 469 ms, while one restarts, a reorg follows and the disks fail.
seed: 9100330
first_slot: 970
slot_count: 60
request_bound: 3s
chain: {slot_duration: 2s, slots_per_epoch: 16, gloas_epoch: 0, epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1}
topology: {validator_count: 16, cluster_count: 2}
daemon: {knows_network: true}
upstreams: {count: 2, per_operator: 2, latency_p50: 150ms, latency_p99: 3s, nodes: [{max_latency: 3s}, {max_latency: 3s}]}
queries: {rate: 8}
faults:
  - {kind: upstream, slot: 981, offset: 1.175s, duration: 11.482s, targets: [0], mode: restarted, depth: 32}
  - {kind: upstream, slot: 981, offset: 1.352s, duration: 469ms, targets: [0, 1], mode: other_chain}
  - {kind: failing_sync, slot: 981, offset: 1.529s, duration: 19.405s, targets: [0, 1, 2, 3]}
  - {kind: reorg, slot: 981, offset: 1.572s, depth: 23}
