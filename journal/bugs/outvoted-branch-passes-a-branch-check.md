# A balancer that routes by request supplied another branch's proposers

- **Found by** a model that read the [branch check](set-keyed-by-two-backends.md).
- **Symptom:** The first of three upstreams sent its requests for R(e−1) to a backend on the canonical branch, and all others to one on a fork. No stream worked, and it had only v1 proposers. The fork's proposers fired under the canonical root, although two healthy upstreams had outvoted the root that their response named.
- **Cause:** The check asked only that upstream, whose answers to each question were constant.
- **Fix:** The named root must also be the root in use. For the next epoch it is a head, and must be that of most supporters of R(e−1), or of the earliest in a tie. So the rows are always those of the branch that wins the vote.
- **Failed attempts:** Making a sole upstream wait for that vote too lost an epoch's first proposal at 2 s slots and a latency of 0.6 s. It has nobody to contradict it.
- **Cost:** One probe of each other upstream per such set of the next epoch, and a refetch if their heads differ.
- **Test:** `v1_proposers_of_an_outvoted_branch_are_not_keyed_by_a_branch_check`, `v1_proposers_of_the_next_epoch_are_not_keyed_by_an_outvoted_head` in `internal/core/testdata/paired_roots.txt`.

## What remains (`balancer-routes-by-request`)

If that balancer is the only upstream, or wins the vote, its proposers are those of the winning R(e) but carry the other backend's R(e−1).
A healthy v1 node whose chain has both roots gives the same responses, byte for byte: roots are opaque, and no request of `upstream.Client` names both.

| Option | Why not |
|-|-|
| Wait for a head event | The rows would be the same, because the stream comes from one of the two backends, and nothing says which is canonical. Only the root's name would be right. Every healthy v1 node would lose its proposals from a start until the next block, and all of them without a stream: 86 of some 1,000 seeds. |
| Ask the v1 proposer endpoint of epoch e−1 for R(e−1) | A balancer that hashes the URL separates these requests too. |
| Publish the set under the R(e) that it names | Operators of one cluster would report different roots for one duty, against the documented meaning of `dependent_root`. |
| Follow the parents from R(e) to R(e−1) by their hashes | It would work, at up to 32 requests in a row. It needs a new request in `upstream.Client` and in each of its implementations, and delays the first proposal after a start by those round trips. Not built. |

Release 0.4.0 addresses the open part: see [the block tree](../block-tree.md).
