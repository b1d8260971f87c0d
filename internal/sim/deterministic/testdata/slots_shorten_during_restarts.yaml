base: short-slots
description: The scenario short-slots with few validators, through two more epochs.
slot_count: 70
chain: {sync_committee_size: 4, payload_committee_size: 4}
topology: {validator_count: 64, cluster_count: 4}
queries: {rate: 2}
