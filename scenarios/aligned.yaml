base: demo
description: The demo with time sources, three of them correct and one 400 ms wrong.
time_servers: [{}, {}, {}, {error: 400ms}]
