# Limits of the vote (open)

A model checked each claimed limit for two situations that give a node the same input and need different outputs.

| Limit | Situation A | Situation B, with the same input | Choice | Test |
|-|-|-|-|-|
| Stale for a lease | A reorg happens, and the stream loses its events. | The slot is empty. | Nothing arrives in either case. Any lease longer than zero is stale in A, and a lease of zero puts a request before each answer, against the limit of 50 ms. | `two_silent_reorgs_during_slow_probes` bounds it |
| A fork wins beside empty slots | The first upstream is canonical and has 8 empty slots. The second follows a dense fork. | The first is frozen on an orphan, and the second is canonical. | Both serve the same heads and roots. B is the common one. Stopping in both would let any frozen node silence a healthy one. | `fork-beside-empty-slots`, `optimistic-fork-beside-empty-slots` |
| An orphan wins | A majority freezes before a reorg without missing a block, and the minority follows the reorg. | The majority is canonical and has empty slots, and the minority forks. | The majority wins [while it serves duties](stuck-majority-keeps-its-vote.md). | `frozen-majority-keeps-an-orphan` |
| A contested root at its deadline | The first upstream hangs during a reorg that the second announces. | The first is slow, and the second forks. | A root that this process has confirmed fires, so A fires an orphan if a deadline falls into the 3 s of the vote. | `second_is_on_a_fork_after_an_outage` is B |
| A stall of over 3 s, or a third of a slot | The first of two imports a block 4 s late, and the second forks. | The first freezes before a reorg. | The second wins until a poll shows the import. | `upstream_that_has_lost_a_tie_by_a_stall_is_polled` |
| A majority of split balancers | Their duty requests reach backends on an orphan. | Their header routes lag behind a reorg. | Agreeing duty responses win. A suspension while a view with the same head block holds the old root was built. The orphan still won on a moving chain, where probes show different heads, and one such balancer stopped a healthy majority's reorg. | `balancers-outvote-a-healthy-upstream` |
| A lookup from a frozen backend | The backend froze before the deposit. | The key has no deposit. | The response names no state, so it is believed until the next lookup. | `lookup-from-a-frozen-backend` |
| A sole upstream's fork | It follows a fork. | It follows a reorg. | It is believed. | |
| Silence at an older head | The upstream drops the epoch's last block without an event, and no block follows. | It has restarted one block behind. | Either root is wrong in one case, so neither is answered or fired until the next block. | `silent-return-to-older-head`; `provisional_root_does_not_fire_while_its_only_upstream_is_at_an_older_head` is B |
| Duties before a refetch | A reorg changes a duty that is due before one round trip ends. | | No node has the new set. Its size depends on the upstream's capacity: [the fleet](slow-last-refetch-in-a-fleet.md). | `TestFleetRefetchesInTimeBesideALossyUpstream` bounds it |
| An epoch's first proposal before Fulu | Each answer of a balancer can come from its frozen backend, whose head looks like a root. | The head is the root, because the epoch's last slots were empty. | Only repeated requests tell them apart, and with 2 s slots the window can end first. | `TestVoteFollowsTheCanonicalRoot` |

Believing an older head once all responses have named it for a lease, as for other doubtful roots, was rejected for silence at an older head: a node that restarts
behind stays there for longer than a lease, and its duties would fire as verified.

An orphaned proposal after a restart across a reorg was no such limit. A probe's first answer now suspends the stored root
(`probe_after_a_restart_blocks_a_stored_root_until_the_second_probe`).

## Long seeds that were traced and not fixed

| Seed | Trace |
|-|-|
| 2000116 | A minority's fork wins an empty epoch, and its node leaves it without an event. The fork's root is final and all others are provisional, as if every upstream had restarted behind, so it fires until the next block. |
| 2000067 | A balancer has one backend on an orphan, and a probe pairs that backend's root with a header that no event has named yet. |
| 2000445, 2009391 | One backend of a balancer flags a fork as optimistic, and the other serves the same fork as validated. That is an ordinary fork, which wins a tie as the earlier URL. The checker had taken the upstream for optimistic. 9 firings of 2009391 are still lost, untraced. |
