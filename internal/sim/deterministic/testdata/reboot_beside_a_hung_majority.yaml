description: An operator reboots while two of three upstreams hang.
chain: {sync_committee_size: 1}
topology: {validator_count: 16, cluster_count: 2}
queries: {rate: 8}
slot_count: 12
upstreams: {count: 3, per_operator: 3}
faults:
  - {kind: upstream, slot: 121, targets: [0, 2], mode: hang}
  - {kind: reboot, slot: 122, offset: 231ms, duration: 8s, targets: [1]}
