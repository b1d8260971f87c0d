name: shrunk_seed_448
seed: 448
first_slot: 59
slot_count: 177
warmup: 4s
request_bound: 3s
chain: {slot_duration: 2s, slots_per_epoch: 16, lifecycles: {"0": {deposit_epoch: "0", activation_epoch: "0", exit_epoch: "6"}, "15": {deposit_epoch: "5", activation_epoch: "10", exit_epoch: "18446744073709551615"}}, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [-186ms, 500ms, 500ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, max_procs: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{clock_offset: -500ms, import_delay: 225ms, max_latency: 3s, zero_sync_distance: true, missing_endpoints: [header]}]}
subscribers: {definitions: true, groups: [{behavior: stalling, count: 1, period: 1.426s, delay: 5.008s}]}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 219, offset: 1.156s, duration: 53.878s, targets: [0], mode: stream_stalled, backend: 1}
    - {kind: reorg, slot: 229, offset: 1.373s, depth: 43, lower_head: true}
