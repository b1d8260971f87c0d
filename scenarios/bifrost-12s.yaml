base: bifrost
description: The whole collective for three epochs of 12 s slots.
slot_count: 96
chain: {slot_duration: 12s}
queries: {rate: 1000}
