# The store has no root of this epoch, and the upstream serves only v1 proposer duties. Their root is linked to the
# attesters' by one header request for each block of the previous epoch.
name: v1_proposers_follow_a_wipe
seed: 7
first_slot: 250
slot_count: 5
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 32, sync_committee_size: 1, empty_slot_probability: 0}
topology: {validator_count: 16, cluster_count: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 300ms, latency_p99: 3s, nodes: [{max_latency: 3s, v1_only: true}]}
queries: {rate: 0}
faults:
    - {kind: wipe, slot: 251, offset: 2s, duration: 1s, targets: [0]}
