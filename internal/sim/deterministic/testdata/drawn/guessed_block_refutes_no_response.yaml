# A silent reorg keeps the slot of the sync status, and the other upstream serves the headers of the orphan.
name: guessed_block_refutes_no_response
seed: 7043
first_slot: 87
slot_count: 17
warmup: 1s
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 16, lifecycles: {"0": {deposit_epoch: "0", activation_epoch: "0", exit_epoch: "5"}, "15": {deposit_epoch: "8", activation_epoch: "13", exit_epoch: "18446744073709551615"}}, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0.03, late_block_probability: 0.05}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
replicas: {enabled: true, gateway_errors: [-500ms], subscribers: [{behavior: reconnecting, count: 1, period: 162ms, delay: 2m2.035s}]}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [-500ms, 12ms, 361ms, 500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, knows_network: true, max_procs: 2}
upstreams: {count: 7, per_operator: 7, lists: [[0, 1], [2, 3], [4, 5], [6], [6], [6]], latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{max_latency: 1s}, {max_latency: 1s}, {max_latency: 1s}, {max_latency: 1s}, {clock_offset: 500ms, import_delay: 1.956s, max_latency: 1s, v1_only: true, missing_endpoints: [header]}, {clock_offset: -50ms, import_delay: 815ms, max_latency: 1s, zero_sync_distance: true, v1_only: true, omits_date: true}, {max_latency: 1s}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: link_down, slot: 57, offset: 1.672s, duration: 6m17.418s, targets: [2]}
    - {kind: upstream, slot: 102, offset: 9.325s, duration: 1m57.887s, targets: [4, 5], mode: stream_dropped}
    - {kind: reorg, slot: 102, offset: 10.439s, depth: 24}
