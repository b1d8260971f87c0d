# Chain discovery

## Only a genesis response proves a chain

**Problem.** An input that named a known root counted as a proof for its upstream. It released all held inputs and cancelled the
genesis request. In seed 9801316 one stream carried another chain's root, so a second upstream on that chain was never asked
for its genesis, and that chain's duties fired. The trigger was an error of the simulator, but a brief switch makes a root known too.

**Rule.** A known root proves nothing. It needs a genesis response since the stream last closed, and an unknown root a later one.

| Option | Result |
|-|-|
| A root needs no proof only if it is in use or is its upstream's own | 7 scripts fail: each repeated probe of a candidate root waits for another genesis request. |
| Prove a new connection when its first event arrives | 5 scripts fail: the first event is held for a round trip, also after a start. |
| Prove each connection when it opens, as a new need | A stream that keeps closing cancels each request: 19 in 2.7 s. |
| **Prove it when it opens, as one need per series of closes** | All scripts pass. |

Without a stream, a second upstream can still confirm a root that a brief switch has made known, until it names an unknown one.

A closed stream now also ends the delay between successful probes. `upstream_that_returns_from_behind_on_another_branch_blocks_the_root_in_use`
failed for 6 of 200 seeds of its jitter before any change, because that delay had grown to seconds.

## A head without a stream

A header was reported once a later response named a known root, although the two can come from different nodes. Its block or
parent must now have been named before, or a genesis response must follow it. After a gap, the head is reported one probe later.
A walk by headers by root was not built, because an upstream that refuses the route would never report a head.

## Slots beside an old head

**Problem.** A new store published nothing until a recent head fitted the slot duration: no slot for 380 and 150 slots in the plans of seeds 9801715 and 9801883.

An old head and a wrong duration give the same input. In slot 341, a head is 6 slots old under 11.8 s instead of 12 s. Lag is inside the
brief and a wrong spec is not, so the lag decides. The harm of a wrong guess differs, so there are two steps:

| Step | Needs | A wrong duration then costs |
|-|-|-|
| Slots | A head that is not early. An old one waits one slot plus 3 s for a better one. | If too short, the cursor of the new store is ahead, and the store must be replaced. |
| Duties | A head of the last two epochs, or one that no longer duration explains | At most two epochs of error |

One step for both was rejected by reasoning: under a doubled duration, an upstream that is frozen in the chain's first half serves the duties of slots that have ended.

The case of 11.8 s in `nothing_is_published_under_a_slot_duration_that_the_heads_contradict` passes only because it corrects the spec
after 13 s. After 15 s, a sole upstream with that spec is believed. A network's name excludes this.

A named network determines the genesis time and the slot duration, so it now delivers slots 3 s after the start without any upstream.
That spec is not stored, and the first upstream's replaces it. The clock must still be confirmed: a real process with a new store, a new runtime directory
and no time source delivered nothing in 16 s, because no commit or head bounds its clock.

## Changed tests

| Test | Kind | Change |
|-|-|-|
| `event_of_a_new_connection_that_names_a_known_root_needs_no_proof` | 2 | Now `..._renews_the_lease_without_a_probe`: the genesis request is answered, and all others are still held. |
| `spec_is_read_again_once_the_cache_of_a_client_has_expired` | 3 | Deleted with the go-eth2-client adapter, whose cache it described. `upstream.Client` forbids one. |
