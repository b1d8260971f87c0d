description: The standby attests under a root that is reverted before the primary returns. The primary has not stored that epoch's set, so it must not attest.
seed: 403
first_slot: 62
slot_count: 177
warmup: 24s
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 16, sync_committee_size: 3, empty_slot_probability: 0, late_block_probability: 0, epochs_per_sync_period: 4, payload_committee_size: 1}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [493ms, -394ms, 500ms, 500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, max_procs: 2}
upstreams: {count: 2, per_operator: 2, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{max_latency: 3s}, {max_latency: 3s}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
  - {kind: standby, slot: 210, offset: 8.395524343s, duration: 4m41.851s, targets: [1]}
  - {kind: reorg, slot: 212, offset: 11.224s, depth: 6}
  - {kind: revert, slot: 226, offset: 729ms}
