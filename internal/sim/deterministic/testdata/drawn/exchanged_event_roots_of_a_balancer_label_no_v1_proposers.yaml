# The only upstream has a forked backend and no headers, and exchanges the roots in its events.
name: exchanged_event_roots_of_a_balancer_label_no_v1_proposers
seed: 50010832
first_slot: 825
slot_count: 24
warmup: 4s
request_bound: 1s
chain: {slot_duration: 2s, slots_per_epoch: 8, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {validator_count: 16, cluster_count: 2}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [-500ms, 500ms, -500ms, 442ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, knows_network: true, max_procs: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{clock_offset: 500ms, import_delay: 493ms, max_latency: 1s, v1_only: true, sends_head_first: true, missing_endpoints: [header]}]}
subscribers: {definitions: true, groups: [{behavior: reconnecting, count: 1, period: 4.398s, delay: 4.533s}]}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 704, offset: 1.874s, targets: [0], mode: minority_fork, depth: 17, probability: 1, backend: 2}
    - {kind: upstream_down, slot: 836, offset: 57ms, duration: 25.686s, targets: [0]}
    - {kind: upstream, slot: 838, offset: 1.222s, duration: 39.241s, targets: [0], mode: exchanged_event_roots}
