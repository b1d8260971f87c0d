base: aligned
description: All time sources agree on a time that is 24 hours wrong.
time_servers: [{error: 24h}, {error: 24h}, {error: 24h}, {error: 24h}]
