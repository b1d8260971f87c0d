# Soak runs

Eight runs of about ten minutes and three longer ones, with random faults on real processes. Each violation was compared
with the faults around it. No exemption was added for these findings.

| Finding | Cause | Outcome |
|-|-|-|
| A minority fork's duties fired after a pause | One upstream of three had been down when the pause began, and one forked during it. Their buffered events gave a tie before any request had been answered, and a tie goes to the newer root. | The election's grace period now starts when a pause ends. With 16 operators paused this way: 71 violations before, 0 after. The first attempt at a reproduction left out the upstream that was down, and fired nothing wrong. |
| A minority or frozen root fired after a restart | Duties stopped waiting for the first vote 100 ms before their deadline | They never fire before that vote |
| `unresolved` just after an upstream switched chains | A probe in flight was answered by the other chain | An answer after a disconnect is discarded |
| The next epoch `unresolved` 4.5 s after a restart | An overdue prefetch was not hedged | It is hedged in the second half of an epoch |
| Queries of up to 197 ms after a pause | See [accept-queue.md](accept-queue.md) | One of 56 ms remains in 1.7 million |
| A restart failed with "address already in use", which ended the first long run after 46 minutes | The simulator's ports overlapped that host's ephemeral range | It uses lower ports. That run's other violations were not examined one by one. |
| One `unresolved` answer 80 ms after a frozen upstream recovered | Probably its catching up contested the root | Open |
| Sync duties `unresolved` 4.6 s after a restart | Probably the upstream that had served them went down before its identity was read again, and the set was held for 4 s | Open |

A review then showed that the fix for the pause was incomplete: if the leases expired just after the resume, no upstream was awaited.
A pause now always starts the wait.
