# Final removals and releases

## Problem

Three finds made two nodes fire the same validators for ever: a start that fell back on its stored list, a poll that
read an earlier list after a handover, and a release that answered a later move. Two more made a node exit at each
start, because it had no stored list to fall back on. All came from one assumption: that a stored list, or a remembered
release, stays true while the node does not look.

## A start whose list cannot be read

| Option | Result |
|-|-|
| Fire the stored list (0.4.0) | Repeats: the model needs 7 steps. |
| Exit, as after a reboot | Safe, but serves neither slots nor the Beacon API. A validator client whose Keymanager API is the list then never gets its genesis. |
| Start with an empty list | Safe, and no new state. But the validators return as additions, so a URL that is 3 s late costs the epoch's attestations, also after a reboot with a lock. No miss is reported either. Not built. |
| **Keep the stored list, and fire nothing until the source answers** | Safe in the model. In virtual time, the node fires everything from the second slot after the answer, after a crash and after a reboot. |

The wait counts as downtime. The marker's time stays at the boot, no lock is written, and the answer requests the fence
of a start. Without the first rule, a second start within a second fires the stored list: the model has that mutant.

My first version found no lock for the fence of the answer, because the loaded locks had been released by then. A reboot
lost 168 attestations of 256 in the test.

The stored list still fires after a downtime below the takeover delay, in which no other node can have started.

## Released validators

The names are a file in the data directory, written before the removal. I first deleted each name that the *stored* list
had, reasoning that its release had not happened. The model repeats with that: the node crashes before the removal's
commit, its start completes the removal, and a poll then reads the earlier list. A name is now deleted only when a
*resulting* list has it.

A release that is refused after that write keeps the names, so a plain removal that follows is final too, and a poll
does not undo it. I tried to restore the previous names at a refusal. `TestReleaseThatAStartCompletesIsFinal` then
failed: a start applies the edit, the operator takes step 4, and an outdated list would make both nodes fire. I dropped it.

The file does not replace the edit of the old list. A lost disk has no such file, and the model still rejects that design.

## The model's results

| Case | States |
|-|-|
| Starts without a source, proposals, two faults | 471,462 |
| The same for attestations | 7,208,276 |
| The source returns its earlier list | 261,286 |
| An old command is repeated | 8,537 |

Five new mutants each have a trace. My first version applied the expiry to every case. The model's epochs are so short
that two older mutants then had no trace, so only the new case has it.

On 150 seeds of the deterministic simulation, which has no failing list, every total is the same before and after.

## Conflicts that a node has seen

The next section first listed an early edit of the new list and a repeated command without conditions. A second attempt
asked in which of their traces a node does have another input. It found three, and each repeated on real processes. The
rules passed the model before they were written in Go.

| Trace | What a node has seen | Rule | Model |
|-|-|-|-|
| The new node's poll names the validators while the command waits | Their draft | The poll omits them | Safe in 937,023 states; 5 steps without the rule |
| A killed move to B; a move to C is refused, and its error advises adding them by hand; the first command runs again | The old node: a request for another ticket | That refusal ends the release, once no receipt is valid | Safe in 69,295 states; 11 steps without |
| A killed move to B; B gets them by a reload, and hands them to C; the first command runs again | B: its own release of them | That release revokes B's ticket | The same case; 13 steps without |

Options that I rejected by reading, without a run:

- **Revoke the ticket when B adds the validators.** The waiting command would end before the old node's release, so a step
  4 that is a few seconds early would make both nodes fire for good, instead of for one slot.
- **Fail the whole poll.** That delays the new node's removals for up to the hour of a wait.
- **Omit the validators until a reload, like released ones.** A refused command would then block a later move by two
  polls for ever. The minute ends that, and so leaves the repeat if the old node still fires after an aborted command.
- **Refuse a reload too.** After a failed command, a reload is the documented way to give the validators a node.

For the standby, the model has three stores:

| The standby's store | Result |
|-|-|
| Its own | Repeats in 9 steps. Its source answers, so waiting for that changes nothing. |
| A copy of the old node's from before the move | Repeats in the same 9 steps |
| Each commit of the old node | Safe in 3,208 states. That needs synchronous replication, which dutyd does not have. |

A standby that reads the old node's own list is the model's lost disk, which is safe. A search of the chain for the
validators' attestations cannot replace these: the cluster's three other operators produce them anyway.

## What no rule can prevent

In each of these, a node has the same input as in a case that needs the opposite action. The model's `limit` cases have
the traces of the first three. A second model has reviewed the rows by reading, and corrected the last one's pair.

| Case | Why |
|-|-|
| A standby of the old node still lists the moved validators | It has its own data directory and takes no part in the move. Its start equals a failover without a move. |
| The new node's list is applied before the command starts | That equals a plain addition. The command detects it afterwards, and refuses. |
| A third node gets the validators by hand while a release is pending | That equals a plain addition there, and an ordinary second run at the two others. The release's expiry bounds it to one epoch. An expiry of 30 s would bound it further, but make a second run after a killed command useless. |
| They go back by hand while a receipt is valid | The old node cannot know whether that receipt has been used, so that equals a correct return. |
| The command is killed between the release and the acceptance | The old node has the same input as after a finished move, so it cannot resume. The new node has none. |
| The new node restarts before its list names the validators | Its list also lacks them if the operator has moved them on by hand while it was down, and it has read no list in between. The first pair named here was a restored backup, which [the model](handover.md#what-keeps-the-old-node-stopped) rejects. That equals only a reboot, because the marker tells it from a restart. |

I tried to let the old node refuse a reload that takes validators back while their receipt is valid. It cannot know
whether that receipt has been used, so it also refused correct returns: four of the random chains of moves failed. It
would protect only an operator who checks the new node again after the refusal. I removed it.

A reorg of the dependent root after a move costs attestations because the receipt names one root. A receipt that lists
the attested validators instead [repeats in the model](handover.md#what-the-receipt-says).
