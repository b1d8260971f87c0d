description: A probe shows an epoch's last block before its event, on a sole upstream without the header route.
seed: 348
first_slot: 4000005
slot_count: 27
warmup: 1s
request_bound: 1s
chain: {slot_duration: 2s, slots_per_epoch: 8, lifecycles: {"0": {deposit_epoch: "0", activation_epoch: "0", exit_epoch: "500017"}, "15": {deposit_epoch: "500001", activation_epoch: "500006", exit_epoch: "18446744073709551615"}}, altair_epoch: "500001", fulu_epoch: "500001", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0.05}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
replicas: {enabled: true, gateway_errors: [-500ms], subscribers: [{behavior: reconnecting, count: 1, period: 908ms, delay: 1.368s}]}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [-500ms, 471ms, -500ms, 241ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, knows_network: true, max_procs: 2}
upstreams: {count: 4, per_operator: 4, lists: [[0], [1], [2], [3], [3], [3]], latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{max_latency: 1s}, {max_latency: 1s}, {max_latency: 1s}, {clock_offset: -500ms, import_delay: 310ms, max_latency: 1s, sends_head_first: true, missing_endpoints: [header]}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: kill, slot: 0, targets: [5]}
    - {kind: reorg, slot: 4000007, offset: 808ms, depth: 3}
