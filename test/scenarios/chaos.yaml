base: chaos
description: The faults of chaos, with a reconnect storm that two processors serve beside the runner and 16 operators.
# With the 1,000 subscribers of chaos, the runner itself stalls for over 100 ms on two processors, so the query limit
# would measure the host. The overload cases of the benchmarks measure large storms.
subscribers:
  groups:
    - {behavior: slow, count: 1, delay: 1s}
    - {behavior: stalling, count: 1, period: 4s, delay: 9s}
    - {behavior: reconnecting, count: 2, period: 3s, delay: 2500ms}
    - {behavior: per_cluster, count: 16}
    - {behavior: per_cluster, count: 50, period: 6s, delay: 10s}
