description: Two of three replicas stop, so nothing may fire at the gateway.
slot_count: 4
warmup: 5s
replicas: {enabled: true}
chain: {sync_committee_size: 32}
queries: {rate: 20}
faults: [{kind: kill, targets: [0, 1], slot: 122, duration: 3s}]
