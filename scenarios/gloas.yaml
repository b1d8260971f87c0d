base: demo
description: The Gloas fork at slot 128 moves the duty offsets and adds payload attestations, without a restart.
chain: {gloas_epoch: 4}
faults: []
