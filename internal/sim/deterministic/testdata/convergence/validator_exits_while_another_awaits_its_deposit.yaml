description: Attester requests that name an exited validator get 400, and a lookup takes 300 ms.
first_slot: 84
slot_count: 37
warmup: 68s
chain: {slot_duration: 2s, slots_per_epoch: 8, sync_committee_size: 4, payload_committee_size: 2, lifecycles: {"3": {exit_epoch: 12}, "30": {deposit_epoch: 100, activation_epoch: 105, exit_epoch: 18446744073709551615}}}
topology: {validator_count: 32, cluster_count: 2}
upstreams: {count: 1, per_operator: 1, same_order: true, latency_p50: 5ms, latency_p99: 30ms}
queries: {rate: 4}
faults:
  - {kind: upstream, targets: [0], slot: 0, mode: rejects_exited, status_code: 400}
  - {kind: upstream, targets: [0], slot: 0, mode: slow, endpoint: validators, delay: 300ms}
