description: One upstream reports incorrect roots and then stays down. The other has no headers or events, and its duties fire again after two epochs.
name: refuted_upstream_that_stays_down_does_not_silence_the_other
seed: 29
first_slot: 103
slot_count: 56
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 8, sync_committee_size: 1, empty_slot_probability: 0}
topology: {validator_count: 16, cluster_count: 2}
upstreams: {count: 2, per_operator: 2, latency_p50: 50ms, latency_p99: 1s, nodes: [{}, {missing_endpoints: [header]}]}
queries: {rate: 1}
faults:
  - {kind: upstream, slot: 105, duration: 30m, targets: [0], mode: wrong_dependent_root}
  - {kind: upstream, slot: 115, duration: 30m, targets: [0], mode: cut_off}
  - {kind: upstream, slot: 105, duration: 30m, targets: [0,1], mode: stream_stalled}
