base: demo
description: The whole collective, 200 operators with Zipf membership and one seat per site, for two epochs without faults.
first_slot: 112
slot_count: 64
warmup: 20s
topology: {operator_count: 200, membership_skew: 1.2, site_count: 4, machine_count: 12}
upstreams: {count: 8, per_operator: 3, capacity: 500}
subscribers:
  groups:
    - {behavior: slow, count: 2, delay: 1s}
    - {behavior: stalling, count: 2, period: 10s, delay: 30s}
    - {behavior: reconnecting, count: 4, period: 10s, delay: 5s}
    - {behavior: per_cluster, count: 200}
queries: {rate: 2000}
faults: []
