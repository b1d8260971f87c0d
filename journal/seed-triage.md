# Causes of failing seeds

These are model-labelled verdicts on seeds of 1,000 slots, and about half of them come from a trace. Seeds 10001 to 10600 ran at `cb31b29f`, where 40 fail.
Seeds 13001 to 13500 ran after `f43d8c25`, where 32 fail. Many have been [fixed since](vote-seeds.md), so run a seed again before you trace it.
`seeds shrink SEED --slots 1000` gives its small plan.

| Seed | Failure | Verdict |
|-|-|-|
| 10025 | fired_twice | REPEAT. Operator 2 returns from a standby at 69+6.8. Its sole upstream (one backend forked) answers probes #10 and #20 with the standby's root 4e1b, then 13ce, and the primary attests under 13ce. The conflict is read from the current view, so a root that one response showed is forgotten. |
| 10160 | stream_ended | Right clock, running for 130 slots. The sole upstream lags 5 slots and its Date jumps +4 h: no slot is delivered again. P1: "delivers slots whatever its upstreams do". |
| 10050 | not_fired | Reboot on a clock +96 s for 0.5 s. An addition 20 slots after the correction is fenced from the former fast clock, and loses the next epoch's attestation. |
| 10041 | not_fired | New disk beside a healthy upstream whose head is 1.5 epochs old: "no recent head that fits its slot duration", so no duty is fetched until the next block, with --network set. |
| 10193 | not_fired | One finality request gets HTTP 429 at 88+2.4 and is never repeated, also not after block 89. No lock, so the reboot at 90 loses the epoch. |
| 10066 | not_fired | 76 ms restart. A head event confirms the stored root d517, then the chain_reorg of the same block (head first) suspends it 170 ms before the deadline. |
| 10141 | unresolved_without_cause | Known issue late-reorg-event-ends-the-leases: a buffered stream of one of three upstreams. |
| 10123 | stale_answer | One backend of the second upstream is on an optimistic fork, beside 8 empty slots: it is elected against a healthy first. |
| 10186 | orphaned_definition | The forked first upstream is cut off; the healthy second has told the new root for 3 s, and the fork's proposal still fires. |
| 10096, 10172 | stored_not_delivered | Known issue corruption-revives-an-aborted-record (10096). |
| 10146 | wrong_miss, wrong_answer | Both upstreams name each root an epoch early; reboot, first upstream lacks the header route. The miss only reports the wrong set that also answers queries. |
| 10031 | not_fired | Checker error: it required a boot to accept a head up to two epochs and two slots old. |
| 10233, 10257, 10271, 10387 (with 10160: 1% of all seeds) | slot_withheld | Same class as 10160: Date headers +4 h ahead stop a right clock that has no current head. 10271: reboot of 30 ms, one of four upstreams is healthy without Date, 7 empty slots. Principle 1 of the design decides: the other situation (a clock 4 h slow, with heads that happen to lag 4 h) is outside the assumptions. |
| 10244, 10320, 10441 (with 10146: 0.7%), and 297 of 200 slots | wrong_definition, wrong_answer | All upstreams that answer name each root an epoch early. In each plan one of them serves headers by root, so a scheduler can pass: the named root's slot precedes the previous boundary. 10441 is 2 slots with one fault: the upstream lacks only the `header` (head) route. |
| 10228, 10391, and 294 of 200 slots | stale_answer, wrong_root | No outcome applies, and a root is elected anyway. 10228: first down, second frozen on an orphan, third healthy: the tie goes to the second. 10391: two of four on a fork, a third optimistic on it, one healthy: the plurality wins. The design wants neither root. |
| 10309 | stale_answer | One upstream lags 28 slots, one has a backend 6 slots behind, the healthy one has no stream: the orphan stays in use for 4 slots. |
| 10178 | orphaned_definition | A sole balancer with a lagging backend; the aggregation fires 400 ms after a head event with the new root. |
| 10201 | not_fired | Known issue silent-return-to-older-head. Following the sole upstream after the recovery time passes in both situations. |
| 10198 | not_fired | Four upstreams agree in 40 empty slots; one had a fork for 6 s with a stalled stream, 32 slots earlier. The next epoch is unresolved under another root. |
| 10315 | unresolved_without_cause | The first upstream catches up from 4 slots behind, beside a healthy second. |
| 10013 (not shrunk; operator 2, slot 16000908) | fired_late | After a 77 ms restart beside one forked and one dead upstream, sync duties, which have no root, wait 8 s for the vote. |
| 10317 | stored_not_delivered | As 10096 and 10172: no reader can decide it. The checker now accepts it. |
| 10585 | slot_withheld | Far-ahead Date again. |
| 10553 | not_fired | A sole upstream stalls each response body from slot 474 (an outage). A reorg of depth 3 that keeps the root suspends the known set. |
| 10587 | not_fired | A forked first upstream (beside 30 empty slots) is cut off. 30 s later the healthy second still has not won: outcome 2. |
| 10594 | not_fired | The first upstream turns to an optimistic fork 750 ms before an aggregation is due, at 2 s slots, beside a healthy but slow second. The firing waits past its deadline. |
| 10418 | not_fired | Known issue balancer-suspends-the-root. |
| 10589 | miss_not_reported | Checker error, fixed: it required a downtime's miss under a root that was orphaned meanwhile. |
| 10141, 10315 (corrected) | unresolved_without_cause | Checker error, fixed: a late chain_reorg is a cause. |
| 10441 (corrected), 10595 | wrong_definition | No upstream has headers and no event has arrived: journal/checker-comparison.md. 10595: the first upstream, without headers, returns from an outage and names roots early; the second is slow (3 s), and the node has stored sets. |
| 10320, 297 of 200 slots, 10554 | wrong_definition | A scheduler can tell: the node has had the right root of that boundary in a head event or a stored set, and no event has announced a change (10320, 297), or an upstream serves headers by root (10554). |
| 10387 (corrected) | slot_withheld | Dates are 1 min BEHIND here: a new standby beside two slow upstreams in empty slots delivers no slot. Slots are owed even where firings are not. |
| 10573, 1781 of 200 slots (with 10013) | fired_late | Sync duties have no root, but wait for the vote on one. |
| 13078, 13143 | stale_answer, not_fired | Three of four upstreams are healthy in 14 to 27 empty slots, with a block after the boundary; the fourth is on a fork with blocks. Outcome 3 decides, but the fork wins or stays suspended. |
| 13131 (new) | orphaned_definition | The first upstream stalls every body, but its stream announces a fork. The healthy second has told the new root for 6 s, and the fork fires. |
| 13151 (new) | stale_answer | Three of four on a fork, one of those cut off 3 slots earlier: two against one stays elected (stopped-majority-keeps-its-fork). |
| 13057, 13096, 13149 (13149 new), 10441 | wrong_definition | Roots named an epoch early, without headers by root on the upstream that answers. In each FULL seed the process has run for a while, so it knows the named root as that of the earlier boundary, and two boundaries cannot both move back by one epoch. Only a start before any head event is undecidable; the shrunk 10441 and 13096 are that, the full seeds are not. |
| 13098 (new) | unresolved_without_cause | One of two upstreams has only its stream; queries are unverified at an epoch's start until the other imports a late block. |
| 13084 (new, not shrunk) | not_fired | Operator 2, slot 652: an outage with lossy streams after a restart. |
| 13071 (not shrunk) | fired_late | 4.2 s after the set became required, beside one fork of four. |
| 13169 | not_fired | A slewed-away step of 5 s; the holdover lasts one slot longer than the recovery time beside a healthy upstream whose Date is 1 min ahead. |
| 13085 | fired_late | Checker error, fixed: a chain_reorg whose head event is lost may cost 3 s. |
| 13139 | unresolved_without_cause | No fault. At the Altair fork the committee has no managed validator, and the empty answer is asked again with backoff for 5 s. |
| 13190 | stale_answer | P3. The only reachable upstream reopens its stream and announces a deep reorg. The events are held until a genesis response, and queries keep the orphan for 650 ms. |
| 13201, 13304, 13435 | orphaned_definition, stale_answer, wrong_root | The upstream leaves a fork while its stream is buffered, stalled or dropped. A duty response has told the new root (or a lease has passed), and the fork stays in use. |
| 13217, 13343 (with 10013, 10573) | fired_late | Sync duties wait for the vote on a root that they do not have. 13343: all upstreams name roots early, 200 ms restart. |
| 13303, 13315, 13314 | fired_late, not_fired | A healthy majority or first upstream waits for a frozen, slow or forked other one. |
| 13406 (with 10041) | slot_withheld, not_fired | A new store, no fault: the head is 37 slots old at 32 slots per epoch. |
| 13357 (with 10193) | not_fired | No lock 5 slots after the epoch became justified, beside stalled streams; a reboot loses the epoch. |
| 13291 | not_fired | A reorg of depth 65 in empty epochs before Fulu: unresolved for over 3 slots. |
| 13214, 13232, 13451, 13491 | not_fired, unresolved | Single losses; see the plans (13491 is not shrunk). |
| 13233 | slot_withheld | A step of -288 s at a start is undone; the holdover lasts until a timely block, 5 slots after a healthy upstream has shown the head. |
| 13388, 13440 | miss_not_reported, not_fired | Checker errors, fixed. |
