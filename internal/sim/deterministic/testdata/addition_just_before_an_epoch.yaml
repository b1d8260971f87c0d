description: Validators are added 490 ms before an epoch. The upstream's clock was 1.2 s fast at the last probe, and has been corrected.
slot_count: 32
chain: {sync_committee_size: 1}
topology: {validator_count: 16, cluster_count: 2}
queries: {rate: 8}
clocks: {operator_errors: [-500ms, 0s, 0s, 0s]}
faults:
  - {kind: upstream, slot: 0, duration: 236s, targets: [0], mode: wrong_clock, step: 1.2s}
  - {kind: remove_validators, slot: 127, offset: 1174ms, duration: 337ms, targets: [0], validators: [0, 1, 2, 3]}
