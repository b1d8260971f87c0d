base: demo
description: Seeded random faults of processes, disks, clocks, upstreams and the chain, with reloads, whole-slot queries and reconnect storms, on operators with one to four upstreams.
slot_count: 32
daemon: {commit_leads: [500ms, 0s, 0s, 0s]}
upstreams:
  count: 8
  lists: [[0], [1, 2], [3, 4, 5], [6, 7, 0, 1], [2], [3, 4], [5, 6, 7], [0, 1, 2, 3], [4], [5, 6], [7, 0, 1], [2, 3, 4, 5], [6], [7, 0], [1, 2, 3], [4, 5, 6, 7]]
  nodes: [{}, {zero_sync_distance: true}, {v1_only: true, sends_head_first: true}, {import_delay: 300ms, zero_sync_distance: true}, {missing_endpoints: [header, finality]}, {omits_date: true}]
subscribers:
  groups:
    - {behavior: slow, count: 1, delay: 1s}
    - {behavior: stalling, count: 1, period: 4s, delay: 9s}
    - {behavior: reconnecting, count: 2, period: 3s, delay: 2500ms}
    - {behavior: per_cluster, count: 16}
    # A reconnect storm: all disconnect together, and return five slots behind.
    - {behavior: per_cluster, count: 1000, period: 6s, delay: 10s}
queries: {slot_fraction: 0.01}
faults: []
random_faults:
  - {kinds: [kill], trigger: firing, mean_interval: 2s, min_duration: 10ms, max_duration: 1s}
  - {kinds: [kill], trigger: epoch_boundary, mean_interval: 2s, min_duration: 10ms, max_duration: 1s}
  - {kinds: [kill, terminate], trigger: refetch, mean_interval: 1s, min_duration: 10ms, max_duration: 1s}
  - {kinds: [terminate, pause, standby, remove_validators], mean_interval: 2s, min_duration: 100ms, max_duration: 8s}
  - {kinds: [wipe, restore, reboot, corrupt, lose_marker], mean_interval: 6s, min_duration: 10ms, max_duration: 1s}
  - {kinds: [slow_disk, stalled_disk, full_disk], mean_interval: 4s, min_duration: 1s, max_duration: 5s}
  - {kinds: [clock_step], mean_interval: 3s, min_duration: 1s, max_duration: 6s}
  - {kinds: [upstream, upstream, upstream, upstream_down], mean_interval: 1s, min_duration: 2s, max_duration: 6s}
  - {kinds: [upstream], mean_interval: 1s, min_duration: 2s, max_duration: 10s}
  - {kinds: [upstream], mean_interval: 2s, min_duration: 10s, max_duration: 30s}
  - {kinds: [reorg], mean_interval: 20s}
  - {kinds: [sparse_blocks, unjustified], mean_interval: 20s, min_duration: 2s, max_duration: 20s}
  # Release 0.1.0 cannot inject these.
  - {kinds: [clock_slew, failing_sync, read_error], mean_interval: 4s, min_duration: 1s, max_duration: 5s}
