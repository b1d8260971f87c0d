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
