base: demo
description: One hour of continuous random faults. The short retention makes disk use level off.
slot_count: 1800
daemon: {retention: 10m}
subscribers:
  groups:
    - {behavior: slow, count: 1, delay: 420ms}
    - {behavior: stalling, count: 2, period: 30s, delay: 300s}
    - {behavior: reconnecting, count: 4, period: 20s, delay: 15s}
    - {behavior: per_cluster, count: 16}
faults: []
random_faults:
  - {kinds: [kill], trigger: firing, mean_interval: 15s, min_duration: 10ms, max_duration: 5s}
  - {kinds: [kill], trigger: epoch_boundary, mean_interval: 60s, min_duration: 10ms, max_duration: 1s}
  - {kinds: [kill, terminate], trigger: refetch, mean_interval: 30s, min_duration: 10ms, max_duration: 1s}
  - {kinds: [terminate, pause, pause], mean_interval: 15s, min_duration: 100ms, max_duration: 200s}
  - {kinds: [wipe, restore, reboot], mean_interval: 50s, min_duration: 10ms, max_duration: 10s}
  - {kinds: [slow_disk, stalled_disk, full_disk], mean_interval: 15s, min_duration: 1s, max_duration: 20s}
  - {kinds: [clock_step], mean_interval: 15s, min_duration: 1s, max_duration: 30s}
  - {kinds: [upstream, upstream, upstream, upstream_down], mean_interval: 5s, min_duration: 2s, max_duration: 40s}
  - {kinds: [reorg], mean_interval: 40s}
