# The only upstream stalls its responses, serves only v1 proposers, and has a backend that exchanges its events' roots.
# A proposal fires under a root that it has never served. The cause is not traced.
name: v1_proposer_follows_exchanged_event_roots
seed: 147001185
first_slot: 148
slot_count: 73
warmup: 1s
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 32, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0.5, late_block_probability: 0.05}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [-500ms, 284ms, 500ms, 140ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, commit_lead: 100ms, max_procs: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{clock_offset: 500ms, import_delay: 290ms, max_latency: 1s, v1_only: true}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: sparse_blocks, slot: 143, offset: 11.846s, duration: 556ms, block_interval: 5}
    - {kind: reorg, slot: 144, offset: 374ms, depth: 18}
    - {kind: clock_step, slot: 144, offset: 6.3s, duration: 1m17.428s, targets: [0], step: 148ms}
    - {kind: upstream, slot: 154, offset: 8.436s, duration: 13m7.98s, targets: [0], mode: stalled_body}
    - {kind: upstream, slot: 163, offset: 3.115s, duration: 15m32.998s, targets: [0], mode: exchanged_event_roots, backend: 1}
    - {kind: reboot, slot: 165, offset: 6.008s, duration: 2.202s, targets: [2]}
    - {kind: upstream, slot: 206, offset: 11.249s, duration: 24.166s, targets: [0], mode: error, status_code: 400}
