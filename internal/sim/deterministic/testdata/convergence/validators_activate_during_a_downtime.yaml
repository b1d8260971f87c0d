description: The first attester request of the next start fails with 500.
first_slot: 121
slot_count: 15
warmup: 142s
chain: {slot_duration: 2s, slots_per_epoch: 8, sync_committee_size: 4, payload_committee_size: 2, lifecycles: {"2": {activation_epoch: 14, exit_epoch: 18446744073709551615}, "3": {activation_epoch: 14, exit_epoch: 18446744073709551615}}}
topology: {validator_count: 32, cluster_count: 2}
upstreams: {count: 1, per_operator: 1, same_order: true, latency_p50: 5ms, latency_p99: 30ms}
queries: {rate: 4}
faults:
  - {kind: terminate, targets: [0, 1, 2, 3], slot: 60, duration: 104s}
  - {kind: upstream, targets: [0], slot: 112, mode: error, endpoint: attester, duration: 300ms}
