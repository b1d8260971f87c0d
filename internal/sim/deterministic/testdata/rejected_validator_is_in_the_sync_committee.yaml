description: Sync requests that name an exited validator get 400, although it is still a member of the committee.
first_slot: 84
slot_count: 47
warmup: 16s
chain: {slot_duration: 2s, slots_per_epoch: 8, sync_committee_size: 32, payload_committee_size: 2, epochs_per_sync_period: 4, lifecycles: {"0": {exit_epoch: 10}}}
topology: {validator_count: 32, cluster_count: 2}
upstreams: {count: 1, per_operator: 1, same_order: true, latency_p50: 5ms, latency_p99: 30ms}
queries: {rate: 4}
faults:
  - {kind: upstream, targets: [0], slot: 0, mode: rejects_exited, endpoint: sync, status_code: 400}
