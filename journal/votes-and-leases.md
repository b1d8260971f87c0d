# Votes, probes and leases

The goal is never to answer from an orphaned duty set, with few requests. The starting point was "the root that most
reachable upstreams hold". Each rule below was added for a counterexample found on paper. Those that the simulation
found later are in [deterministic-simulation.md](deterministic-simulation.md).

| Counterexample | Rule |
|-|-|
| After a start, pause or outage, an upstream on a minority fork answers first and is a majority of one. | The others count towards the majority for 3 s, unless their connection fails sooner. |
| All upstreams are cut off. The minority's lease lapses last, so its root takes over, cannot be fetched, and firing stops for the whole outage. | A switch needs a report that is newer than the old root's last win. |
| Two long-dead upstreams still hold an old root and outvote the live one during those 3 s. | A report older than a lease abstains. |
| Lighthouse announces a head before its duty endpoints switch, so a later probe returns the abandoned root, whose set is still in memory. | Such an answer only unsettles the report, for up to one lease after the event. |
| The same after a `chain_reorg` without a head event, where the new root is not known. | A probe that repeats the root counts only if it was sent 1 s after the event. |
| Latency is a constant 3 s and blocks come every 2 s, so every probe is overtaken by an event and an ended lease is never renewed. | An overtaken probe is discarded only if it disagrees. |
| A head event waits in a socket buffer during a pause and renews the lease afterwards. | After a late wake-up, events renew nothing until a new request is answered. |
| The attester endpoint fails, so every probe fails, nobody votes and proposals stop too. | Any duty response makes its upstream a voter, and without voters recent head events choose the root. |

## How often to probe

Probing in every slot, whatever the events say, is the simplest design: leases would come from probes alone. It costs
two requests per slot and upstream, or 6,700 requests/s for 40,000 processes at 12 s slots. Renewing by head events
costs nothing in a slot with a timely block, at the price of the pause rule above. That was chosen. When one head event
named both roots, the later block commits to the earlier one, so one probe renews both.

## The previous epoch

Clients ask about the last slots of an epoch just after it ends, and the cursor moves on up to `2 × max-drift` before
it does. Its dependent root is in no head event any more, and probing it would make real nodes load an old state. The
set is keyed by the next boundary's root instead, which descends from its own.

## One second was too short

A review served the old branch for 3 s after a `chain_reorg` without a head event, and got orphaned answers from 1.05 s on. If the
depth reaches the root from either head, a probe that repeats the root now counts only after one lease. A different root still
counts at once, and the next head event settles the rest. The price is a longer `unresolved` when only empty slots were replaced.

## Orphaned without a replacement

Before Fulu, a proposer set depends on the last block of the previous epoch. An audit replaced that block by a `chain_reorg` without a
head event, in the epoch's last second. The root was only unverified, so the orphaned proposal fired. The wrong assumption was that a
`chain_reorg` carries no root: its new head is the root of every boundary after it. The event now reports that root as a head event
would. A root is also orphaned together with the previous boundary's root that it was verified with, before its replacement is known.

In the same audit a failing attester endpoint cost a proposal after a restart, because only probes, which use that endpoint, gave the
first root. Any duty response that names the boundary's root now serves as the first report.

## Ties and dissent

Three of 19 short soak runs fired a minority fork's duties in the same way. One upstream of three had been down and had
recovered 2 to 5 s earlier, but the node was still in backoff. Another forked, the vote was one to one, and the newer root won.

| Option | Result |
|-|-|
| Await absent upstreams after every root change | Rejected on paper: with two of three hung, the only voter's reorg would be ignored for 3 s |
| Fire nothing in a tie | Rejected: it loses duties that the recovered upstream would have confirmed |
| Retry sooner | Kept, at a third of a slot if that is under 2 s. It only narrows the window. |
| In a tie, ask the absent upstreams at once and keep the root until they vote, fail or stay silent for 3 s | Chosen. A dead upstream refuses the connection at once, so a real reorg loses almost no time. |

An audit gave three healthy upstreams the same reorg after 19, 91 and 112 ms. The probes that the first report triggered confirmed
the old root at the other two, and it was served for 25 ms more. A split vote now confirms an abandoned root by reports from 400 ms later.
The first version only delayed the verdict, so followers whose event was lost were never asked again.
One second would cover more of real block propagation, but every minority fork would then cost that much `unresolved` time.

## One bound for every lagging endpoint

After a `chain_reorg` without a head event, the lease-long distrust above applied only if the depth certainly reached a known root.
Three cases kept 1 s: a depth that reaches the root from the lower head only, two overlapping reorgs, and no known root. An upstream
that lagged longer got orphaned answers through, and the manual listed that as a limit.

| Option | Result |
|-|-|
| Walk the new head's ancestors by block root, which no lag can falsify | Not built: up to 64 serial requests, and a new endpoint for one rare case |
| Verify only by the next head event | Rejected on paper: a chain without blocks would stay unresolved |
| Compare `old_head_block` with the last head, to notice lost events | Not built: the lease already bounds a reorg whose events are lost |
| Fire under the probed root after 1 s as before, but verify it only by a head event or after one lease | Chosen. It removed the second reach computation. |

The expected price was liveness failures in the simulation. There were none in 2,000 seeds, because an upstream that omits head events
already counts as faulty there. The real price is up to one slot of `unresolved` answers in those three cases.

## Events that waited during a pause

A timer wakes the actor before the streams' goroutines have read their sockets. So after a pause across a reorg, the pause's `missed`
events listed the old branch, a canonical proposal got no event, and the current slot could fire under the old root.

| Option | Result |
|-|-|
| Wait for the vote before catching up | Rejected: the current slot would wait for a round trip, or for good in an outage |
| Add a `missed` event without validators to every slot whose lease has expired | Rejected: each long pause would report proposals that did not exist |
| Wait 20 ms for the buffered events, and report a contested root's slots as `unresolved` | Chosen. A pause without a reorg keeps its lists. |

## Another chain between two connections

While a stream was closed, an address could start to serve another chain without any failed request, and its roots were used until
the stream reconnected. Holding every response until the identity is read again, as for sync duties, would add a round trip to each
refetch. A root names its chain, so only the root is checked: the identity request follows the probe and runs beside the fetch.

A second audit then switched the address while the stream stayed open on the former backend, as a proxy's reload does. The wrong
assumption was that one connection vouches for the others. Now only an event, or a start that has just read the identity, vouches for a
root, and every later sync committee is followed by an identity request: two more requests per two epochs. The refetch waits for that
identity after all, because a fetch beside it replaced the known duties with the other chain's. Only unannounced root changes pay for that.

A review found the same gap in the validator lookup: an index that only the other chain knows was confirmed with that chain's key, after
which every duty response of the right chain was rejected. A lookup that confirms more validators, other than the first, now waits for the
identity too. Reading the identity before each lookup would cost two requests per epoch while any validator is pending, and leave a window.

## Data that was not voted on

The same audit looked for whatever one upstream of three could still decide alone.

| Finding | Former rule | Now |
|-|-|-|
| An upstream from before a fork's postponement took the votes of both others | The earliest fork schedule wins, so that one upgraded node suffices | Each parameter by majority. One upgraded node of three no longer suffices; a postponement cannot be told from that case. The first version preferred connected upstreams, so the first to reconnect decided alone. |
| A frozen upstream's lookup lacked recent validators, which were then `not_assigned` | Only a syncing source is distrusted | A source is also distrusted if its head is over an epoch behind both the clock and another upstream. The clock alone would repeat the lookup forever on a stalled chain. |
| A return to the former branch by `chain_reorg` alone cost the rest of a slot | A probe that shows an abandoned root is distrusted for a slot | The last eight head events are kept. A `chain_reorg` to one of their blocks counts as that head event. |

Who votes on the parameters took three attempts. Counting only connected upstreams let the first one to reconnect decide. Counting every
last known spec let two dead upstreams outvote the only healthy one at a real fork. Now unreachable and syncing ones abstain, but only once
another has been healthy for 3 s. A review added two conditions. An abstention lasts until that upstream is healthy again, because
each reconnect of the survivor gave the dead ones their votes back. And an upstream that has missed a fork makes no other abstain, because a
restart of the upgraded one had the obsolete chain verified.
