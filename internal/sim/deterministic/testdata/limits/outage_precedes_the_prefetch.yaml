description: The only upstream hangs from the fifth slot of an epoch, before most operators have fetched the next one.
slot_count: 48
chain: {sync_committee_size: 4}
topology: {validator_count: 32, cluster_count: 2}
queries: {rate: 0}
faults:
  - {kind: upstream, mode: hang, targets: [0], slot: 132}
