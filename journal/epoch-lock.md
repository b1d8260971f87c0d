# The epoch lock

## Problem

A rebooted host and a restored one look the same, so each reboot fenced the rest of the epoch's attestations. With one operator of
four dead, one reboot of another cost 34,263 duties their quorum at 40,000 validators. `--trust-store` avoids that by giving up the
protection against a restore, which is no default.

## Idea

The fence of duties that were already due stops a repetition at the same instant. A second attestation therefore needs a second
instant, that is, another slot or offset for the same validator. A store that has promised one instant per validator can resume
without knowing whether it is a copy: every process that descends from it kept the promise, and every other process of that epoch
started without the promise and was fenced.

## Rules, and what happens without each

Each row is a test in `internal/actor/counterexamples_internal_test.go`. It runs the real actor, store and firing logic on a
simulated disk. `test/mutation/restart_rules_test.go` plants the change, and requires two attestations.

| Change | Trace |
|-|-|
| Lock in the previous epoch, or by the estimate instead of `earliest` | Lock slot 1, back up, wipe before the epoch, attest in slot 0, restore, attest in slot 1 |
| A lock lifts a stored fence | Attest, wipe, lock another slot, reboot, attest |
| The lock binds only after a loss, or omits the offset | Lock, back up, attest at another instant, restore, attest |
| One commit is enough to exempt | A backup holds a frame that the disk then loses |
| An unconfirmed lock does not bind | The same, for the second frame |
| Any later commit confirms | A clock that is hours slow dates the restore's fence before the epoch, and confirms the restored lock |
| The lock lifts the fence of due duties, or that fence is shorter | Attest, restore, attest in the same slot with a faster clock |
| A fence keeps a slow clock's date | Attest, wipe, boot with a slow clock, correct it, attest |
| A removal is stored in the background, or a list before its fence | The validator attests on a peer and returns across a crash |
| The marker follows the publication, or lacks the boot ID | Attest, crash, restore, attest |

A random search over the same steps (`go test ./internal/actor -traces 40000`) finds no second attestation in 40,000 traces.

## Decisions that the rules left open

- **Whom a lock binds.** First draft: the validators that its set covers. But a loaded set lacks the validators whose keys the stored
  list lacks, while its digest still names them, so a process could lock instants that it cannot see. Now the lock bars every
  attestation that its set does not name, and is written only for a complete set. That costs nothing: a validator that is added later
  is fenced for the epoch anyway.
- **The list is saved in the background**, so unlike a frame it can lag. Remove a validator before the epoch while that write fails,
  lock a set that still names it, crash, let it attest on a peer, list it again: the stored list says that it never left, and the
  emptied marker's fence is exempt. A lock entry now needs a commit that also leaves the current list. This is the 17th mutant.
- **Dating a fence again** needs no emptied marker. A fence stores the boot, the clock and the counter of its request, so a process
  that dies before it has stored the new date leaves the next one the same evidence.
- **A commit without records** (a lock, a list, idle outcomes) waits if duties are due within twice the last commit's duration, and
  rides with them. Otherwise two lock commits per epoch could each delay a firing by a slow disk's sync.

## What the seeds found

- **A stale set was locked.** A node that has just caught up, or left a fork behind a buffered stream, shows its new head in a
  header while its old root is still leased. The finality request then went out at once, and its answer, which names no dependent
  root, justified the old set: all of that epoch's attestations were lost in 4 of 400 seeds. The answer now counts only from an
  upstream whose head is known to have the root in use, and only for that root.
- **No lock at all.** A 404 from one upstream counted as a negative answer for all, and so did the optimistic flag that some nodes
  set just after each block, which is exactly when the request is sent. Retries are now per upstream (4 of 400 seeds).
- **A repeated proposal.** The marker of `init` had no time, so a first start never followed a standby. One seed in 1,000 had a
  standby between the two. `init` now dates its marker.
- **An emptied marker** first counted as any history loss, which a lock exempts. That is safe if the validator went to a correct
  dutyd, but a validator that returns across a restart was promised a fence. Now it exempts nothing, and a reload waits up to 1 s for
  the removal's commit, so that a restart just after it costs nothing.
- **Not fixed:** behind a load balancer, a backend on a fork can supply the root and another the justification. Asking for the
  finality of the head's state root would tie the two together.

With one operator dead, and the others crashing and rebooting as they fire (`restarts`, seeds 1 to 3), 0 of about 70,760 required
firings were lost in each run.

## Later changes

A lock [names no offset](bugs/fork-offset-voids-epoch-lock.md), [permits a later slot](bugs/lock-bars-later-attestations.md) and
[needs a checkpoint of its own branch](bugs/justification-of-another-branch.md).

## Cost

Two small commits and one `finality_checkpoints` request per epoch. An assignment that changes after the lock is lost on all
operators at once, which is why the lock waits for the previous epoch's justification. A restart with another attester offset loses
the rest of a locked epoch. A reboot that spans an epoch boundary is still fenced.
