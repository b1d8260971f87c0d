# Each head of an upstream that caught up became a root

- **Found by** a model tester.
- **Symptom:** After an outage of over an epoch, about 200 wrong attestations fired under 10 to 13 roots, and barred about 150 right ones.
- **Cause:** A head before a boundary was its provisional root, however late the upstream had imported it.
- **Fix:** A view *catches up* for one lease after it has imported a block over 3 s after its slot, and for 3 s after it returns with an old head. Its provisional roots then win no vote, and suspend an unsupported provisional root.
- **Failed attempts:** Events that had waited during a pause counted as late imports (seed 7300153). Without a probe every 3 s, the end of a catch-up was seen too late (7300345). An upstream that was frozen far behind won while the others had no vote (9100308).
- **Regression:** A model tester showed that a view that had lagged when it went down suspended known duties in any later outage. It now opposes only a root whose head it has passed (`upstream_that_lagged_when_it_went_down_blocks_nothing_in_an_outage`).
- **Second regression:** Such a view at first had no vote, so a frozen one won alone, and a wrong proposal fired. It votes now, and its win suspends the root (`frozen_upstream_does_not_outvote_those_that_import_a_late_block`).
- **Second fix:** The same tester showed that status 503 or a hang did not count as an outage. A lease plus 3 s without a head does now (`old_head_after_any_outage_is_no_root_for_three_seconds`).
- **Limit:** An upstream that stays at an old head for longer than that looks like empty slots, and that head's duties fire.
- **Cost:** In empty slots across a boundary, duties wait 3 s after an upstream's return, or after a start if the head is 8 slots old. A new store beside an upstream that catches up waits longer for a recent head (seeds 7300211, 7300289).
- **Test:** `heads_of_an_upstream_that_catches_up_are_no_roots` and the next in `internal/core/testdata/undecidable.txt`.
