# A sync stalls beyond a deadline and ends shortly before a proposal is due. The host reboots between the two, so the
# abort must not have waited for the proposal's commit.
name: abort_waits_for_no_later_commit
seed: 2496
first_slot: 29
slot_count: 15
warmup: 10s
request_bound: 3s
chain: {slot_duration: 6s, slots_per_epoch: 8, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 256, sync_committee_size: 1, payload_committee_size: 512, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, early_wakeup: 0s, early_wakeup_probability: 0}
daemon: {max_drift: 500ms, retention: 168h0m0s, knows_network: true, max_procs: 2}
upstreams: {count: 3, per_operator: 3, latency_p50: 150ms, latency_p99: 3s, capacity: 0}
subscribers: {definitions: true}
queries: {rate: 0.1, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: stalled_disk, slot: 39, offset: 3.859s, duration: 8.322s, targets: [2]}
    - {kind: reboot, slot: 41, offset: 641ms, duration: 215ms, targets: [2]}
