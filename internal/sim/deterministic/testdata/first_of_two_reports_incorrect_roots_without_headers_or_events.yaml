description: Neither upstream serves headers or events, so only the second one's roots show that the first reports each root an epoch early.
name: first_of_two_reports_incorrect_roots_without_headers_or_events
seed: 75
first_slot: 110
slot_count: 20
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 8, sync_committee_size: 1, empty_slot_probability: 0.1}
topology: {validator_count: 16, cluster_count: 2}
upstreams: {count: 2, per_operator: 2, latency_p50: 50ms, latency_p99: 1s, nodes: [{missing_endpoints: [header]}, {missing_endpoints: [header]}]}
queries: {rate: 1}
faults:
  - {kind: upstream, slot: 107, duration: 10m, targets: [0], mode: wrong_dependent_root}
  - {kind: upstream, slot: 107, duration: 10m, targets: [0, 1], mode: stream_stalled}
