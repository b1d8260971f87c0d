# Three upstreams fail, and the fourth announces a reorg on a new connection.
name: buffered_event_opposes_the_leases_of_unreachable_upstreams
seed: 13190
first_slot: 976
slot_count: 17
warmup: 1s
request_bound: 3s
chain: {slot_duration: 2s, slots_per_epoch: 32, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [500ms, -86ms, 500ms, 500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, knows_network: true, max_procs: 2}
upstreams: {count: 4, per_operator: 4, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{clock_offset: -500ms, import_delay: 184ms, max_latency: 3s, sends_head_first: true, missing_endpoints: [header]}, {max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}]}
subscribers: {definitions: true, groups: [{behavior: stalling, count: 1, period: 2.934s, delay: 19.194s}]}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream_down, slot: 992, offset: 312ms, duration: 3.502s, targets: [1, 2, 3]}
    - {kind: reorg, slot: 992, offset: 765ms, depth: 34}
    - {kind: upstream, slot: 992, offset: 844ms, duration: 65ms, targets: [0], mode: restarted, depth: 5}
