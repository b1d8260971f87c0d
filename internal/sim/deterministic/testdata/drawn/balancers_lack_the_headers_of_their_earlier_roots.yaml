# All upstreams name each root an epoch early. Two have a backend on a fork, whose headers the other one lacks.
name: balancers_lack_the_headers_of_their_earlier_roots
seed: 10759
first_slot: 8000736
slot_count: 2
warmup: 1s
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 16, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [-500ms, -500ms, -500ms, -294ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, max_procs: 2}
upstreams: {count: 4, per_operator: 4, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}, {clock_offset: 304ms, max_latency: 3s, sends_head_first: true, missing_endpoints: [header]}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 8000296, offset: 4.483s, targets: [0, 1, 2, 3], mode: wrong_dependent_root}
    - {kind: upstream, slot: 8000515, offset: 1.953s, targets: [1, 2], mode: minority_fork, depth: 2, probability: 1, backend: 2}
