description: One time source is 400 ms wrong. Others fail, flap and are a day wrong.
slot_count: 300
chain: {slot_duration: 2s, sync_committee_size: 4}
topology: {validator_count: 32, cluster_count: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms}
queries: {rate: 8}
clocks: {max_rate_ppm: 100}
time_servers: [{error: 400ms}, {}, {}, {}]
faults:
  - {kind: time_server_error, targets: [1, 2, 3], slot: 130, step: 24h, duration: 140s}
  - {kind: time_server_down, targets: [0, 1, 2, 3], slot: 240, duration: 200s}
  - {kind: time_server_error, targets: [1], slot: 360, step: -24h, duration: 70s}
