name: validator_returns_after_reboots
seed: 7
first_slot: 16000005
slot_count: 96
warmup: 1s
request_bound: 1s
chain: {slot_duration: 2s, slots_per_epoch: 32, lifecycles: {"0": {deposit_epoch: "0", activation_epoch: "0", exit_epoch: "500003"}, "15": {deposit_epoch: "500000", activation_epoch: "500005", exit_epoch: "18446744073709551615"}}, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0.03, late_block_probability: 0.5}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [-500ms, -209ms, 500ms, 500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, commit_lead: 10ms, max_procs: 2}
upstreams: {count: 2, per_operator: 2, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{max_latency: 1s}, {clock_offset: -500ms, import_delay: 288ms, max_latency: 1s, missing_endpoints: [header]}]}
subscribers: {definitions: true, groups: [{behavior: stalling, count: 1, period: 732ms, delay: 7.759s}]}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: reboot, slot: 16000071, offset: 544ms, duration: 117ms, targets: [1]}
    - {kind: reboot, slot: 16000071, offset: 544ms, duration: 117ms, targets: [2]}
    - {kind: clock_step, slot: 16000074, offset: 1.23s, duration: 7.4s, targets: [0], step: -20s}
    - {kind: clock_step, slot: 16000090, offset: 1.922s, duration: 13.453s, targets: [1], step: -20s}
    - {kind: reboot, slot: 16000090, offset: 1.922s, duration: 1s, targets: [1]}
    - {kind: kill, slot: 16000091, offset: 34ms, duration: 4.095s, targets: [1]}
    - {kind: upstream, slot: 16000095, offset: 1.965s, duration: 1m49.546s, targets: [0], mode: optimistic_fork, depth: 65, probability: 0.3}
    - {kind: upstream, slot: 16000096, offset: 241ms, duration: 15.113s, targets: [1], mode: exchanged_event_roots}
    - {kind: remove_validators, slot: 16000096, offset: 795ms, duration: 304ms, targets: [1], validators: ["3", "1", "12", "4"]}
    - {kind: reorg, slot: 16000096, offset: 1.147s, depth: 34, lower_head: true}
