# Notices and one interface for Go hosts

**Problem.** Charon and SSV begin RANDAO reveals and selection proofs at a slot's start, subscribe to subnets an epoch ahead, and attest
when the block arrives. SSV also merges attestations and sync messages into one instance. Release 0.1.0 offered only `WaitForChange`,
which HTTP clients lack, and no way to tell that a batch was complete. A host also needed separate code for the library and the client.

The options below were weighed by reading the code. Only the chosen ones were built, and none was benchmarked.

| Question | Options | Choice |
|-|-|-|
| Where notices live | Records in the event log; a queue per subscriber; the present state | The state. Log records need IDs, storage and replay, and the actor would publish them. A queue grows for a stalled subscriber. The state is one immutable list of at most 19 entries, and a cursor holds one sequence number. |
| Who computes them | The actor; the goroutine that already logs and counts its status | The latter. The actor only adds the head to its status. The timer for upcoming duties runs only while a subscriber has selected a notice. |
| An upcoming slot's duties | Shared rows, built once; a query at delivery | The query. It is never stale, and one cluster's notice does not wait for another's lookup. Each unfiltered subscriber pays for its own copy and encoding. |
| Waking subscribers | Close a channel; the notifier's batches of 32 | The notifier, after all cursors with a duty or a slot. A closed channel would make every subscriber runnable ahead of the actor. |
| The end of an instant | A flag in the last event; a count; a notice | A notice. With filters, "last" differs per subscriber, and a flag would change what 0.1.0 clients receive. A commit's events enter the log in one pointer store, so a cursor that has read a fired event and finds no more has the whole batch. |
| One interface | Change the signatures; an adapter type per package; new method names | New names (`ReadDuty`, `OpenSubscription`). The old queries differ in their context and error, and 0.1.0 programs must compile. |

A connection can break between a batch's last event and its notice. So a cursor that resumes after a duty event starts with an open
batch, and can receive a `batch_end` without an event. The check for status 204 ignores that notice: otherwise an `EventSource` with
`to_slot` would receive it at every reconnection and never end.
