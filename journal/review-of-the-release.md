# Review of the release's last changes

A model that wrote none of the code reviewed the changes after `657961ff`, except the line wrapping, the renames and the
manual. The verdicts are model-labelled, and no person has checked them. "Read" means that only the code was read.
"Run" means that the evidence in that row was produced for this review.

No repeat, lost record, leak across scopes or data race was found. The review did find a deletion that caused wrong
firings, a rule that silenced a healthy upstream, and a handover that gave up early. None of these is in the release.
The reviewer proposed the code of `8f092296`, so that commit has had no independent review.

## Rejected

| Change | Evidence | State |
|-|-|-|
| Deleting the comparison of an upstream's roots with the other views (`isIncorrectByOtherView`) | Run. No script, plan or seed had needed it. On [300 aimed plans](#aimed-plans), firings under another root rose from 162 to 8,031, and plans with a wrong result from 24 to 63. | Not deleted. The plan `first_of_two_reports_incorrect_roots_without_headers_or_events` now needs it. |
| Doubting roots until the refuted upstream has been available for a lease (`4b64a5b3`) | Run. If it stayed down, a healthy upstream without headers or events was never believed again. On 60 aimed plans, canonical firings fell from 93,045 to 77,469. | Fixed in `8f092296`, with a plan |
| The handover's retry timeout (`18497fd0`) | Run. It counted from the first failure, and included the wait for the list. After one failed request and a wait of 40 s, a failed acceptance was not repeated, and no node fired the validators. | Fixed in `0483e9bf`, with `retry_test.go` |
| `lossBudget` of 231 instead of 136 (`63014afb`) | Run. The race remained: 14 of 40 runs lost 136 firings, and 26 lost 231. The disk was full for exactly the takeover delay. | Replaced in `5839b8fa` by one case on each side of that delay |
| Following a lower head without headers after a lease | Read. By its author's figures it added 35 firings under another root. On the aimed plans it added none, and saved 519 stale answers, so the evidence is mixed. | Removed in `95d5dcc7` |
| Deleting the plan of the first sync committee | Run. It still breaks P3, with 1 unresolved query instead of 5. Whether its replacement, a script, has the same cause was not traced. | Restored as `TestFirstSyncCommitteeIsResolvedInTime` |
| [The pair](lower-heads.md#open) `incorrect_roots_follow_a_silent_reorg` | Read. A request for the block by its slot separates the two situations, so the input is equal only because dutyd does not ask. Outcome 2 concerns other upstreams that are down, and does not decide it. | An open defect in the known issues |

## Accepted changes of the product

| Change | How | Notes |
|-|-|-|
| Pipelined queries | Read; tests run with the race detector | A response cannot reach another request: each error, interim response or `Connection: close` ends the connection. The cluster filter is encoded as in `client`. A hung connection delays its replica's answers for up to 1 s. |
| Answers identified by a response header | The same | An answer without the header counts for nothing. |
| Validator lists decoded by their layout | Read; 30 s of its fuzz test run | An escape or another layout goes to the JSON decoder. |
| Lists decoded at a low priority; equal lists merged without a map | Read; race detector | The shortcut still needs two distinct replicas. |
| Beacon API scheduling | Read; race detector | Access is still checked before each event. |
| The interrupted handover, after its fix | Read; tests run | Overlapping requests share the suspension of reloads, and still release one at a time. |
| Unknown operators in `quorum` | Read; race detector | An unknown operator raises no margin, so `maintenance` only becomes more cautious. |
| The gateway's misses | Read; race detector | In a first slot, fewer replicas count as complete, so `missed` can only become `unconfirmed`. |
| The inherited log; a record with a corrupt key | Read; tests run | The durable length rises only after a successful sync. |
| The split of `fencer` from `Firer` | Read, as the difference of the moved lines | Equivalent |
| Each fence of a start covers the stored times | Read | It can only lengthen a fence. **`experiments/restartmodel` need not run again:** it imports no product code, and none of its rules changed. It does not model stored times, so it is no evidence for this rule either. |
| The other deleted rules of the firing | Read | A recovered record that precedes the first lookup now expires, which can lose its redelivery but repeats nothing. |
| The named parts of long conditions | Read | Equivalent, and no operand lost its guard. Of the checker's commit, only the lines with conditions were read. |
| A blocked record is aborted after 1 s | Read | It is aborted only while another duty waits behind it, and never published under a conflict. |
| The vote's other new rules | Read; run | **Accepted with a reservation,** below. |
| Three other deletions in the vote and the parameters | Read; run | The aimed plans have no more wrong firings or stale answers. They may not reach these rules. |

## Aimed plans

These are throwaway plans of 20 to 56 slots, drawn at random around one rule each. Each cell compares `657961ff` with
`8f092296`. None has a repeat or a lost record.

| Plans | Canonical firings | Under another root | Stale answers | Failing plans |
|-|-|-|-|-|
| 300: 2 to 4 upstreams, mostly without headers; one or two report incorrect roots | 163,521; 163,519 | 162; 162 | 295; 295 | 26; 26 |
| 400: early heads or a slow clock, beside a fork | 198,661; 198,661 | 34,246; 34,246 | 26,687; 26,687 | 0; 0 |
| 60: one upstream is refuted and stays down, and the other has no headers | 93,045; 93,045 | 0; 0 | 0; 0 | 37; 37 |
| 600: 1 to 3 upstreams without headers that freeze, lag, restart or fork | 384,261; 384,274 | 15,801; **15,916** | 24,319; 24,110 | 3; 2 |

**The reservation:** firings under another root rise by 0.7% in the last row, and they also
[rose on the held-out seeds](lower-heads.md#result). The checker permits them. In one plan, all three upstreams freeze
before a boundary, and count as a majority at its last block (+62). The rest was not attributed. The rise was 1.4% until
`6a269378` removed a rule that followed a sole upstream that had frozen on a fork.

**The failing plans were not traced.** They also fail at `657961ff`. In the first row, 24 have a wrong firing or answer.

**The lesson of the first rejection:** drawn seeds rarely combine a missing route with one rare fault. "No seed is worse"
does not show that a defence is unused. Plans that are aimed at its condition take seconds.

## Accepted changes of tests and checks

The authors' lists name each change that loosens a test. They omit only changes of expected text, a port and a flag
in `2017e64e`.

| Check | How | Notes |
|-|-|-|
| The scheduler's, the handover's and the maintenance's fixtures start after the host's boot | Read | Stricter: their restarts had no downtime fence. |
| `TestEarlierEpochIsNeverRequested`, `TestSetThatWasOrphanedDuringTheDowntimeDoesNotFire` | Read | They keep their faults, and now assert restart rule 4. The second keeps its former assertion for a downtime of 0.8 s. |
| `TestResumedStreamReportsProposalsThatResolveLateAsUnknown` | Read | All four inputs remain. One now expects `downtime` with the true proposers; three still expect an unknown result. |
| The checker counts no vote of a replica on another chain | Run | Looser, but right. It changes only what is required, in the periods in which that replica's own firings are exempt already. Its plan fails without it. |
| The exemption from `P1/unreported_duty` in `test/history` | Read | Only a new scenario has both a backup and a reorg. It is wider than its reason: it also exempts an orphaned firing that the backup holds. `P2/not_in_backup` checks the backup, but not its replay. |
| The two scripts of `paired_roots.txt` | Run | They keep their faults. Their bound is now 1.1 s instead of the proposed 1.5 s, and both fail at 0.9 s. Neither fails if the test for a prediction is removed, and neither did before; `predicted_proposers_are_requested_again_without_backoff` does. |
| The replicas' fixture and `TestFirstSlotIsUnconfirmedWhereAnEarlierProcessCanHaveFired` | Read | A new test keeps the former input, with a more cautious expectation. |
| Nine new plans of known defects | Run | Each also fails at `657961ff`, so none hides a regression. |
| `TestIncorrectRootsWithOtherLatencies` | Read | New. One of its twelve runs is marked as a known defect. |
| The repaired patterns of mutants | Not checked | |
