# The state machine: event order, deduplication and validator lookups

The options here were rejected by counterexample or by arithmetic before any was built, unless a figure says "measured".

## One write at a time

A record gets its event ID before it is written, because recovery must publish it under the same ID. If other events
could be published while it is on its way to the disk, publication order would differ from ID order. After a crash
that hid the outcomes, a cursor would no longer say which events its holder has seen.

| Option | Cost |
|-|-|
| Store the publication order too | A second sync before each publish |
| An outbox that holds finished events behind unfinished ones | A queue, and releasing the identities of records that were never submitted |
| Create no event while a write is pending | Duties wait for the sync ahead of them, as they would in the disk's queue |

The third was chosen. The log is then sorted by ID, a cursor is a comparison, and an identity is reserved only when
its record is submitted. For the same reason a process starts at the slot of `latest`, not of `earliest`: no earlier
process can have published a later slot.

## Deduplication off the firing path

The first plan was a hash set per epoch. At 1,000,000 validators that is 31,250 insertions between the due time and the
write, and a million entries. The ledger instead keeps a reference to each batch's sorted validator list, so reserving
is one append. Preparing a batch merges it against those lists, a seventh of a slot ahead. Lists from the same duty set
are skipped, since the set was validated to hold each validator once, so only a reorg or a restart pays for merges.

Skipping lists with the same dependent root would also have saved the merges after a restart. It was rejected: an
upstream that gives two different answers for one root would then cause a second attestation.

## No periodic lookup of active validators

A lookup of 40,000 validators returns 18.9 MB, nearly twice an epoch's attester duties. Peers repeat it each epoch to
see activations and exits. Neither needs it. Duties are requested for every confirmed index, so an activation shows
by itself. An exit shows as an active validator without an attestation; so does a response with missing rows. Those
validators stay unresolved and only they are looked up again. One rule thus replaces the periodic lookup and catches
incomplete responses, which would otherwise become a guessed "not assigned".

## Prepared batches are a cache

A batch depends on the duty set, the validator list, the ledger and the fences. Invalidating it from each of those
places would need four hooks. It carries their versions as its key instead, and is computed again when the key differs.
