# All upstreams move to optimistic forks during a slow commit of an attestation.
name: record_under_a_conflicting_root_delays_no_sync_duty
seed: 15447
first_slot: 8000524
slot_count: 17
warmup: 1s
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 16, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {validator_count: 16, cluster_count: 2}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [500ms, -500ms, -500ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, knows_network: true, max_procs: 2}
upstreams: {count: 4, per_operator: 4, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{max_latency: 1s}, {clock_offset: 500ms, import_delay: 57ms, max_latency: 1s, sends_head_first: true}, {clock_offset: 149ms, import_delay: 2.725s, max_latency: 1s, sends_head_first: true}, {clock_offset: -500ms, import_delay: 1.387s, max_latency: 1s, sends_head_first: true, missing_endpoints: [finality]}]}
time_servers:
    - {error: 0s, request_delay: 7ms, response_delay: 1ms, loss_probability: 0}
    - {error: 0s, request_delay: 3ms, response_delay: 2ms, loss_probability: 0}
    - {error: 0s, request_delay: 10ms, response_delay: 3ms, loss_probability: 0.1}
    - {error: 0s, request_delay: 3ms, response_delay: 7ms, loss_probability: 0.1}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: slow_disk, slot: 8000538, offset: 4.00231936s, duration: 2m0.878s, targets: [0], latency: 400ms}
    - {kind: upstream, slot: 8000538, offset: 7.888s, duration: 3m4.196s, targets: [0], mode: optimistic_fork, depth: 33, probability: 1}
    - {kind: upstream, slot: 8000540, offset: 3.574s, duration: 3m18.276s, targets: [1, 2, 3], mode: optimistic_fork, depth: 33, probability: 0.3}
