base: demo
description: Each operator has one healthy and one faulty upstream, in either order, while one seat of every cluster is dead.
first_slot: 120
slot_count: 20
warmup: 6s
# Short epochs put a fetch and a boundary inside each fault.
chain: {slots_per_epoch: 8}
topology: {validator_count: 2000, cluster_count: 500, operator_count: 32, membership_skew: 0, site_count: 4, machine_count: 4}
upstreams:
  count: 13
  latency_p50: 20ms
  latency_p99: 200ms
  # Upstream 0 is healthy. Every fourth operator is dead.
  lists: [
    [0, 1], [1, 0], [0, 2], [0], [2, 0], [0, 3], [3, 0], [0], [0, 4], [4, 0], [0, 5], [0], [5, 0], [0, 6], [6, 0], [0],
    [0, 7], [7, 0], [0, 8], [0], [8, 0], [0, 9], [9, 0], [0], [0, 10], [10, 0], [0, 11], [0], [11, 0], [0, 12], [12, 0], [0]]
subscribers: {groups: []}
queries: {rate: 200}
faults:
  - {kind: kill, sites: [3], slot: 100}
  - {kind: upstream, targets: [1], slot: 121, mode: minority_fork}
  - {kind: upstream, targets: [2], slot: 121, mode: optimistic_fork, duration: 16s}
  - {kind: upstream, targets: [2], slot: 130, mode: hang}
  - {kind: upstream, targets: [3], slot: 121, mode: frozen}
  - {kind: upstream, targets: [3], slot: 121, mode: sync_distance_change}
  - {kind: upstream, targets: [4], slot: 121, mode: restarted, duration: 12s}
  - {kind: upstream, targets: [4], slot: 129, mode: stream_stalled}
  - {kind: upstream, targets: [5], slot: 121, mode: other_chain, duration: 16s}
  - {kind: upstream, targets: [5], slot: 130, mode: old_branch}
  - {kind: upstream, targets: [5], slot: 130, mode: reorg_without_head}
  - {kind: upstream, targets: [6], slot: 121, mode: wrong_spec, duration: 16s}
  - {kind: upstream, targets: [6], slot: 130, mode: error, status_code: 503}
  - {kind: upstream, targets: [7], slot: 121, mode: syncing, duration: 16s}
  - {kind: upstream, targets: [7], slot: 130, mode: slow, delay: 3s}
  - {kind: upstream, targets: [8], slot: 121, mode: lagging, duration: 16s}
  - {kind: upstream, targets: [8], slot: 130, mode: cut_off}
  - {kind: upstream, targets: [9], slot: 121, mode: wrong_clock, step: 1m, duration: 16s}
  - {kind: upstream, targets: [9], slot: 123, mode: future_head, duration: 4s}
  - {kind: upstream, targets: [9], slot: 130, mode: frozen, backend: 2}
  - {kind: upstream, targets: [10], slot: 110, mode: stream_unanswered, duration: 30s}
  - {kind: upstream, targets: [10], slot: 120, mode: inconsistent_body, duration: 14s}
  - {kind: upstream, targets: [10], slot: 127, mode: truncated_body, duration: 10s}
  - {kind: upstream, targets: [10], slot: 133, mode: optimistic}
  - {kind: upstream, targets: [11], slot: 110, mode: empty_sync_indices}
  - {kind: upstream, targets: [11], slot: 110, mode: rejects_exited}
  - {kind: upstream, targets: [11], slot: 121, mode: brief_optimistic, duration: 16s}
  - {kind: upstream, targets: [11], slot: 121, mode: brief_syncing, duration: 16s}
  - {kind: upstream, targets: [11], slot: 121, mode: stream_lossy, duration: 8s}
  - {kind: upstream, targets: [11], slot: 126, mode: stream_buffered}
  - {kind: upstream, targets: [11], slot: 130, mode: syncing_flag}
  - {kind: upstream, targets: [12], slot: 120, mode: wrong_dependent_root, duration: 14s}
  - {kind: upstream, targets: [12], slot: 127, mode: oversized_body, endpoint: attester, duration: 4s}
  - {kind: upstream, targets: [12], slot: 129, mode: stream_dropped}
  - {kind: upstream, targets: [12], slot: 129, mode: rate_limited}
  - {kind: upstream, targets: [1], slot: 121, mode: understated_reorg}
  - {kind: upstream, targets: [2], slot: 129, mode: stalled_body, duration: 2s}
  - {kind: upstream, targets: [4], slot: 127, mode: exchanged_event_roots, duration: 4s}
  - {kind: upstream, targets: [8], slot: 110, mode: empty_payload_committee}
  - {kind: upstream, targets: [9], slot: 110, mode: early_request_hangs}
  # Depth 5 replaces the last block of epoch 15, on which the duties of epoch 17 (from slot 136) depend.
  - {kind: reorg, slot: 130, offset: 900ms, depth: 5}
