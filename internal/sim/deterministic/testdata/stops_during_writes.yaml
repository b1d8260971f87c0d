description: Processes are killed, terminated and lose power while a batch is written.
slot_count: 200
chain: {slot_duration: 2s, sync_committee_size: 4}
topology: {validator_count: 32, cluster_count: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms}
queries: {rate: 8}
random_faults:
  - {kinds: [kill, terminate, kill, kill, reboot], trigger: firing, mean_interval: 1s, min_duration: 1ms, max_duration: 2s}
  - {kinds: [kill, terminate, kill, kill, reboot], trigger: firing, mean_interval: 2s, min_duration: 1ms, max_duration: 2s}
