name: shrunk_seed_466
seed: 466
first_slot: 104
slot_count: 200
warmup: 4s
request_bound: 1s
chain: {slot_duration: 2s, slots_per_epoch: 32, lifecycles: {"0": {deposit_epoch: "0", activation_epoch: "0", exit_epoch: "3"}, "15": {deposit_epoch: "4", activation_epoch: "9", exit_epoch: "18446744073709551615"}}, altair_epoch: "4", fulu_epoch: "4", gloas_epoch: "4", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0.03, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [-500ms, -500ms, 499ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, commit_lead: 10ms, max_procs: 2}
upstreams: {count: 2, per_operator: 2, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{clock_offset: -500ms, import_delay: 445ms, max_latency: 1s, zero_sync_distance: true, sends_head_first: true}, {clock_offset: -500ms, max_latency: 1s, zero_sync_distance: true, sends_head_first: true}]}
time_servers:
    - {error: 0s, request_delay: 15ms, response_delay: 1ms, loss_probability: 0}
    - {error: 0s, request_delay: 4ms, response_delay: 6ms, loss_probability: 0.1}
    - {error: 0s, request_delay: 7ms, response_delay: 3ms, loss_probability: 0.1}
subscribers: {definitions: true, groups: [{behavior: reconnecting, count: 1, period: 900ms, delay: 1.034s}]}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: reorg, slot: 109, offset: 254ms, depth: 74}
    - {kind: revert, slot: 169, offset: 1.911s}
    - {kind: upstream, slot: 192, offset: 433ms, duration: 7.272s, targets: [0, 1], mode: minority_fork, depth: 2, probability: 1, backend: 1}
    - {kind: upstream, slot: 215, offset: 711ms, duration: 56.156s, targets: [1], mode: truncated_body}
    - {kind: reorg, slot: 234, offset: 1.93s, depth: 12, lower_head: true}
    - {kind: upstream, slot: 270, offset: 859ms, duration: 1m34.078s, targets: [1], mode: minority_fork, depth: 65, probability: 1}
    - {kind: unjustified, slot: 270, offset: 1.051s, duration: 14.678s}
    - {kind: reorg, slot: 270, offset: 1.793s, depth: 2}
    - {kind: upstream, slot: 288, offset: 1.291s, duration: 77ms, targets: [0, 1], mode: other_chain}
