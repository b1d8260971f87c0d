description: The Gloas fork begins while the upstream blocks for 0.8 s per PTC request.
slot_count: 16
chain: {slot_duration: 12s, sync_committee_size: 4, gloas_epoch: 4, payload_committee_size: 1}
topology: {validator_count: 32, cluster_count: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms, nodes: [{capacity: {costs: {ptc: {per_request: 800ms}}}}]}
queries: {rate: 4}
