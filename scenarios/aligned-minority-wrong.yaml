base: aligned
description: Two of five time sources are 24 hours wrong.
time_servers: [{}, {}, {}, {error: 24h}, {error: 24h}]
