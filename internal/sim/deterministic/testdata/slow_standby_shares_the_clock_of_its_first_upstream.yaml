# The standby and its first upstream are 2.7 s slow, and only the second upstream shows that.
name: slow_standby_shares_the_clock_of_its_first_upstream
seed: 140000151
first_slot: 64
slot_count: 30
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 8, sync_committee_size: 1, empty_slot_probability: 0.3}
topology: {validator_count: 16, cluster_count: 2}
queries: {rate: 0.1}
upstreams: {count: 2, per_operator: 2, latency_p50: 150ms, latency_p99: 3s}
faults:
  - {kind: clock_step, step: -2.7s, slot: 73, offset: 1.183s, duration: 27.722s, targets: [0]}
  - {kind: standby, slot: 73, offset: 1.183s, duration: 27.722s, targets: [0]}
  - {kind: upstream, mode: wrong_clock, step: -2.7s, slot: 73, offset: 1.183s, duration: 29.722s, targets: [0]}
