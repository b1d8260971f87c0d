# Handover

## Problem

An added validator is fenced until the epoch ends, because it can have attested elsewhere. In a trial, moving 400 validators
lost 354 attestations. Two questions decide the design: what the old node must say for the new one to attest, and what keeps the old one stopped.

## What the receipt says

My first idea was the obvious one, a list of the validators that have attested. [The model](../experiments/handovermodel/README.md) repeats with it, because of
the epoch lock: A locks slot 1 and is backed up, B attests in slot 0 under another root, the validator returns by hand, and A's backup attests in slot 1. The lock
is a promise about the validator, so whoever gets the validator must keep it. The same holds for each of A's fences.

So the rule is: **B fires only what A would have fired.** A evaluates its own exclusions for the rest of the epoch under its root, with the code that builds its
batches, and B is bound to that root. No fence, lock or record is sent, chains of moves need no rule, and a later kind of fence is covered without a change.
B stores the receipt as two fences of the existing format, with one more flag. The cost is that a reorg of the dependent root after the move blocks the moved
attestations, where A would have fired those that had not fired yet.

## What keeps the old node stopped

| Design | Result |
|-|-|
| A forgets the validators in memory | Repeats at A's next reload or start |
| A stores that it has released them, and its list can be edited later | Repeats after a lost disk or a restore, for ever. It is the most convenient design. |
| B stores that it has adopted them, and its list can be edited later | Repeats: B is backed up, hands them on, and is restored |
| **A releases only what its list no longer names; B forgets at a start what its list does not name** | Safe. A restart between the edits loses duties until step 4, and a warning shows that period. |

No stored state survives a restore, so the lists remain the only owner, and tickets and releases are deliberately not stored.

## Options that I did not build

- **Switch at an epoch's start.** It needs no history, but takes up to 6.4 minutes, in which A must fire what its list lacks and B must not fire what it has.
- **B fetches the duties before A stops.** That needs a fence without an end, which must be stored and lifted. Instead the move follows a slot's last duty,
  which leaves B 4 s until the next slot, and 15 s until that slot's deadline.
- **B calls A.** A node would then send tokens to a URL from a request. The ticket gives the same liveness through the command.

## The model's results

| Case | States |
|-|-|
| One move, two faults, two manual additions, two epochs | 3,432,069 |
| A move and its return, one fault | 2,946,700 |
| Three moves among three nodes | 62,075 |
| Two moves among three nodes, one fault | 10,648,635 |
| Two moves and a manual addition across an epoch's start | 78,918 |
| Proposals with a commit lead, two moves, one fault | 662,014 |

Each of 15 mutants and the three rejected designs has a trace. The first version searched both duty types and every edit of a list as a step, and ran out of 10 GiB.

The model has two limits, and the manual has a rule for each. Both are an operator who gives the validators to a further node by hand: while a receipt is still
valid, or before repeating an old command. No node can see that. I had expected "the answer precedes the removal's commit" to be harmless, because the runtime
directory has the removal. It repeats after a reboot under a lock.

## Tests of the code

`internal/handover` runs three schedulers in virtual time, and compares the union of their events with the chain. It injects a crash, a reboot, a lost disk and a
restore of either node at six points of the command. 600 random chains of moves (seeds 1001 to 1300 and 2001 to 2300) made 13,383 moves without a fence, and fired
3,069,245 duties. None was repeated, the 200 without faults lost none, and the others lost none from the epoch after their faults. Seeds 3001 to 3300 pass too, after the last change below.
A crash there is a copy of the
directories at a quiescent instant, so it tears no write. Each of 13 mutants in `test/mutation` fails its test. On 60 seeds of the deterministic simulation, which
has no handover, every total is the same before and after the change.

What the tests and reading found:

- **The new node's own lock would block the moved validators,** because the locked set lacks them. A handover's validator now passes if the lock has its root.
- **The same lock hid a mutant.** "B permits any root" passed the reorg test, because B had locked the old root. The test now has a B without a lock.
- **A second move right after the first was refused,** because B was fetching the first one's duties. Six of the first 268 random chains lost duties, and the one that
  I traced had that cause. B now stays ready until the receipt's first slot, and the command waits for a fetch.
- **Step 4 right after step 3 lost the epoch,** if the list has public keys. B had the validators by index, and before its lookup the keys counted as additions. A reload
  now waits for that lookup. Passing A's lookup results would save a round trip too, but B would then trust a mapping that its own beacon nodes never gave.
- **A poll dropped the validators** at B before the operator could list them. A poll now keeps them. A reload does not, so that it still means "exactly this list".

## Real processes

`experiments/handovertrial`: 40,000 validators by public key, a beacon node with a median latency of 100 ms, and a host with a load of 40 to 60 on 32 threads. Times run from
the old node's last duty of the slot until the command returns. Single runs.

| Run | Duties | Lost | Repeated | Late | 400 validators | 20,000 to 40,000 |
|-|-|-|-|-|-|-|
| One move of 400 by reloads | 109,275 | 382 | 0 | 0 | | |
| Seven moves, receipt through `encoding/json` | 109,275 | 0 | 0 | 0 | 0.07 to 0.23 s | 0.70 to 1.15 s |
| With the receipt's own codec, beside my builds | 109,275 | 0 | 0 | 0 | 0.21 to 1.04 s | 0.41 to 0.85 s |
| The same, later | 109,275 | 0 | 0 | 0 | 0.08 to 0.23 s | 0.32 to 0.41 s |
| 4 s slots, p99 latency of 0.3 s instead of 3 s | 222,075 | 0 | 0 | 3,489 | 0.10 to 0.29 s | 0.29 to 0.41 s, and one of 6 s |

The codec took a receipt of 40,000 validators from 244 to 67 ms for one encoding and decoding, of which a move has two. With 4 s slots the new node has 0.35 to 2.3 s
to fetch, and some of its first duties were late. I did not trace the move of 6 s, which includes a further slot's wait.

## An answer within 1 s

The command returns after the old node's last duty, which is up to a slot away. The alternative is that the old node stores the removal and answers at once, and
then fires for a while from memory. The model has both forms, for proposals with one fault:

| After its answer, the old node | Result |
|-|-|
| Fires the next slot too | Repeats. The operator takes step 4, the new node restarts before it has stored the receipt, and its fence covers only the slot in progress. |
| Finishes the slot in progress | Safe in 70,000 states |

So the new node's first slot is at the latest the next one, and it needs up to 3 s for the duties. A command that starts in the last 3 s of a slot must
therefore wait, or make the next proposal late. No safe design of this kind returns within 1 s in each case.

I did not build the safe form for the other three quarters of a slot. The old node would fire validators that its stored list lacks, which its key tables, stored
assignments and locks all exclude today, and its attestations would need the receipt's root too. That is a new state in the code that prevents repeats, for a shorter
wait and no duty. The command now says at once what it waits for.

## Interruptions

The old node must stop before the new one starts, and only the command connects them. So some last message can be lost, whatever the protocol. What a rule can remove
is the command's own part:

| Interruption | Before | Now |
|-|-|-|
| SIGINT, SIGTERM or SIGHUP between the release and the acceptance | Lost the slots until a second run | The command completes the move. |
| The same after the edit of a polled list | Lost the rest of the epoch: 248 and 258 attestations of 400 in a trial | The same |
| The new node is unreachable after the release | The command gave up after 2 s. | It repeats for 30 s, and loses only the slots of the outage. |
| SIGKILL, a second signal, or the loss of the command's host | As in the first two rows | Unchanged. A second run before the deadline of the old node's last slot loses nothing, except after a polled edit. |

The rule is that the edit of the old list commits the move. The command cannot see that list, so after a signal it sends a second request without a wait, which is
refused or completes the release. My first idea was to cancel the waiting request and then send that one. A poll that has waited behind the first would run between
them, so overlapping requests now share the lock that suspends polls.

On real processes with 40,000 validators and polled lists, three moves of 400 got a signal 0.1, 1.5 and 4 s after the edit, and a fourth before it. Of 17,026 duties
none was lost or repeated. The fourth ended after 0.12 s, and moved nothing.

The restarts in `internal/handover` used to have no downtime fence, for the reason in [maintenance.md](maintenance.md#the-test-of-the-bound). They pass with it.

## Preparing before the release

Testers found that a full disk, a slow link and a large selection each failed only after the old node had stopped.

| Option | Result |
|-|-|
| The new node looks up and fetches the validators first, and the receipt is small | Not built. It alone makes the gap independent of the size. But the stored list would name validators that no stored fence covers, so locks, backups and derived misses each need a rule for them. |
| The command moves a large selection in parts | Not built. A release is bound to one exact selection, and a second run could not name the part that was pending. |
| **The command sends a draft of the receipt, times it, and refuses** | No new state. The new node decodes the draft and builds its next list, as an acceptance does. |

The limit is a quarter of a slot for the draft, and for the selection's share of the old node's list. After the release
come two such transfers, the lookup and the fetch, and about 1.25 slots remain until the first deadline.

| Move, on real processes | Before | Now |
|-|-|-|
| 40,000 validators at 5 Mbit/s | Neither node had them. | Refused after 17 s; "at most 3546 at a time" |
| 1,100,000 with long cluster IDs | Neither node had them. | Refused after 14 s |
| 200,000, 280,000 or 500,000 of 1,000,000, 2 s slots | 500,000 lost slots. | Refused, and no duty lost |
| 5,000, 50,000 or 120,000 of those | | Moved, and no duty lost |

My first form of the draft was a flag on the acceptance. A route of its own keeps "accept" for the one request that
changes the node, which proxies and logs can then tell apart.
