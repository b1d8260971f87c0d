base: chaos
description: The faults of chaos with a reconnect storm of 50 subscribers, in which every query must meet its limit on any host.
subscribers:
  groups:
    - {behavior: slow, count: 1, delay: 1s}
    - {behavior: stalling, count: 1, period: 4s, delay: 9s}
    - {behavior: reconnecting, count: 2, period: 3s, delay: 2500ms}
    - {behavior: per_cluster, count: 16}
    - {behavior: per_cluster, count: 50, period: 6s, delay: 10s}
