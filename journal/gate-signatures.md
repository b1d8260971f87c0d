# The gate's signatures

**Problem.** The gate published one block or attestation for a duty, but [only until a restart](bugs/gate-forgets-a-signature.md). A fix had to publish a fired
duty's first message after a restart, keep format 3, and put no disk in the way of a publication.

## Where to keep them

The rejected options were compared by reasoning, and not built.

| Option | Result |
|-|-|
| After any restart, refuse the duties that an earlier process has fired | Safe, but loses the slot's attestations at a plain restart, which was [a bug](bugs/gate-refuses-fired-attestation.md) |
| A synced entry in the log | A stalled disk holds the block. A restored backup still forgets it. |
| Write the table at the exit | A kill loses either safety or the first messages |
| Unsynced files in the runtime directory, written before the publication (chosen) | They survive a kill, as the marker does. A reboot loses them. |

The files are a claim of completeness, so they exist from a gated start on, and not from the first message. A missing, corrupt or foreign file makes every slot up to
the earlier processes' last record unknown. That bound needs no clock, and the new file keeps it for the next start.

If a write fails, the gate deletes the file and publishes. Deleting needs no space and no descriptor, and makes the next start refuse. Only if that fails too is the
message refused, and a read-only runtime directory fires nothing anyway. A write that *hangs* delays the message. No safe alternative exists: if it were published
after a timeout, a kill would leave the same bytes as a slot without a message. Each firing already waits for the marker in that directory.

Three files take turns for 32 slots each, so nothing is ever rewritten. Reusing one makes its old slots unknown, also after a backward step of the clock.

## A refused signature stays

Releasing a duty after status 400 would let a client correct an invalid signature. But the same answer has two causes:

| The first message | The beacon node | The second message |
|-|-|-|
| Has an invalid signature | Answers 400 | Is harmless |
| Is valid | Lodestar 2.2.0 adds it to its pool and its fork choice, fails to gossip it, and answers 400 with its index. An aggregate can still carry it. | Is slashable |

That is from the source of `submitPoolAttestationsV2`. An earlier attempt can also have been delivered without an answer. The failure's text is not standardized, and a
node that has missed a fork calls a valid signature invalid. Only dutyd's own verification would tell them apart. It needs BLS and the signing root of every fork's block,
and was not built.

## Held sync messages are still lost at a restart

A client sends them when it has the block, and the gate holds them until their offset. Lodestar does not repeat the request.

| Option | Result |
|-|-|
| Publish them at the stop | Their duty has not fired, and nothing may after a cancellation |
| Publish them without the wait | The gate would pass the messages of a fenced or unlisted member |
| Store them, and let the next process publish them | After a downtime of 1 s or more, the fence blocks every duty that is due within 5 s of the start, and so these. After a shorter one it would work, but publish for a token that the restart may have revoked. |

None was built. The loss is one slot's sync messages, and only for a restart between the block and a third of the slot.

## A late answer stays refused

The deadline is the slot's end on the latest clock that `max-drift` permits. An answer 250 ms before the end on dutyd's clock is inside the slot if that clock is right, and
250 ms after it if the clock is 500 ms slow. The input is the same, and the second breaks promise 2. [On a Lodestar chain](beacon-api-classes.md#answers-after-the-deadline),
late answers also cost the next slot's duties. A time source narrows the interval, and so moves the deadline.
