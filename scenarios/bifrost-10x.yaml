base: bifrost
description: Ten times the collective, with 400,000 validators and 2,000 operators.
warmup: 40s
topology: {validator_count: 400000, cluster_count: 100000, operator_count: 2000, machine_count: 40}
upstreams: {count: 40, capacity: 1000}
queries: {rate: 10000}
