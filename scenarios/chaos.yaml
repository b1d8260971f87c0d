base: demo
description: Seeded random faults of operators, disks, clocks, upstreams and the chain, under query and subscriber load.
faults: []
random_faults:
  - {kinds: [kill], trigger: firing, mean_interval: 2s, min_duration: 10ms, max_duration: 1s}
  - {kinds: [kill], trigger: epoch_boundary, mean_interval: 2s, min_duration: 10ms, max_duration: 1s}
  - {kinds: [kill, terminate], trigger: refetch, mean_interval: 1s, min_duration: 10ms, max_duration: 1s}
  - {kinds: [terminate, pause], mean_interval: 2s, min_duration: 100ms, max_duration: 8s}
  - {kinds: [wipe, restore, reboot], mean_interval: 6s, min_duration: 10ms, max_duration: 1s}
  - {kinds: [slow_disk, stalled_disk, full_disk], mean_interval: 4s, min_duration: 1s, max_duration: 5s}
  - {kinds: [clock_step], mean_interval: 3s, min_duration: 1s, max_duration: 6s}
  - {kinds: [upstream, upstream, upstream, upstream_down], mean_interval: 1s, min_duration: 2s, max_duration: 6s}
  - {kinds: [reorg], mean_interval: 8s}
