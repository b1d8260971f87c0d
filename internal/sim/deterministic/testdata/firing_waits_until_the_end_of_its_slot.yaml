name: firing_waits_until_the_end_of_its_slot
seed: 671
first_slot: 98
slot_count: 200
warmup: 24s
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 32, lifecycles: {"0": {deposit_epoch: "0", activation_epoch: "0", exit_epoch: "6"}, "15": {deposit_epoch: "5", activation_epoch: "10", exit_epoch: "18446744073709551615"}}, altair_epoch: "3", fulu_epoch: "3", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0.05}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [-500ms, 500ms, -500ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, max_procs: 2}
upstreams: {count: 4, per_operator: 4, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{clock_offset: -500ms, import_delay: 185ms, max_latency: 3s, v1_only: true, sends_head_first: true}, {clock_offset: 500ms, import_delay: 275ms, max_latency: 3s, zero_sync_distance: true, v1_only: true, omits_date: true, missing_endpoints: [header]}, {clock_offset: -334ms, import_delay: 250ms, max_latency: 3s, omits_date: true, sends_head_first: true}, {clock_offset: -500ms, max_latency: 3s, sends_head_first: true, missing_endpoints: [finality]}]}
time_servers:
    - {error: 0s, request_delay: 7ms, response_delay: 4ms, loss_probability: 0.1}
    - {error: 0s, request_delay: 6ms, response_delay: 2ms, loss_probability: 0.1}
    - {error: 0s, request_delay: 5ms, response_delay: 16ms, loss_probability: 0.1}
subscribers: {definitions: true, groups: [{behavior: reconnecting, count: 1, period: 3.59s, delay: 14.142s}]}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 95, offset: 11.36s, duration: 37.911s, targets: [0, 1, 2, 3], mode: inconsistent_body}
    - {kind: clock_slew, slot: 100, offset: 7.96s, duration: 12µs, targets: [0], step: 1µs}
    - {kind: clock_slew, slot: 100, offset: 7.96s, duration: 3.695s, targets: [1], step: 4ms}
    - {kind: clock_slew, slot: 100, offset: 7.96s, duration: 11.64s, targets: [3], step: 970ms}
    - {kind: reorg, slot: 127, offset: 4.083s, depth: 65, lower_head: true}
    - {kind: suspend, slot: 127, offset: 5.029s, duration: 4m57.424s, targets: [1]}
    - {kind: upstream, slot: 139, offset: 6.677s, duration: 1m30.778s, targets: [1], mode: frozen}
    - {kind: upstream, slot: 175, offset: 8.794s, duration: 21.474s, targets: [0], mode: hang}
    - {kind: time_server_down, slot: 182, offset: 5.398s, duration: 291ms, targets: [0, 1, 2]}
    - {kind: upstream, slot: 203, offset: 10.875s, duration: 1m7.817s, targets: [1], mode: frozen}
    - {kind: reorg, slot: 204, offset: 499ms, depth: 3}
    - {kind: upstream, slot: 204, offset: 1.165s, duration: 915ms, targets: [0], mode: frozen}
    - {kind: sparse_blocks, slot: 204, offset: 1.603s, duration: 477ms}
    - {kind: reorg, slot: 204, offset: 1.62s, depth: 14}
    - {kind: revert, slot: 204, offset: 1.947s}
    - {kind: revert, slot: 204, offset: 1.973s}
    - {kind: upstream, slot: 204, offset: 3.789s, duration: 37.536s, targets: [0, 1, 2, 3], mode: cut_off}
    - {kind: clock_step, slot: 204, offset: 4.715s, duration: 2m36.178s, targets: [0], step: -9m36s}
    - {kind: clock_step, slot: 204, offset: 4.715s, duration: 2m36.178s, targets: [2], step: 9m36s}
    - {kind: upstream, slot: 204, offset: 9.191s, duration: 1m27.58s, targets: [1, 3], mode: frozen}
    - {kind: reboot, slot: 205, offset: 8.21s, duration: 4.353s, targets: [3]}
    - {kind: upstream, slot: 230, offset: 6.65s, duration: 53.629s, targets: [3], mode: truncated_body}
    - {kind: upstream, slot: 231, offset: 752ms, targets: [0, 2, 3], mode: optimistic_fork, depth: 65, probability: 1}
    - {kind: sparse_blocks, slot: 231, offset: 3.059s, duration: 2m25.61s, block_interval: 5}
    - {kind: unjustified, slot: 255, offset: 6.33s, duration: 2m43.493s}
    - {kind: unjustified, slot: 257, offset: 4.53s, duration: 56.112s}
    - {kind: upstream, slot: 297, offset: 2.954s, duration: 8.235s, targets: [0, 1, 2], mode: inconsistent_body, backend: 2}
    - {kind: reorg, slot: 297, offset: 5.036s, depth: 1, lower_head: true}
    - {kind: upstream, slot: 297, offset: 6.279s, duration: 7m7.869s, targets: [0], mode: stream_stalled}
    - {kind: upstream, slot: 297, offset: 9.696s, duration: 18.459s, targets: [0, 1, 2, 3], mode: lagging, delay: 9m36s}
