# Tests from outside, and their open leads

Three models tested 0.4.0 as separate processes, with mock beacon nodes, for 30 to 45 minutes each. They had the manual
and the known bugs, but not the design. They found 29 bugs, which are in [`bugs/`](bugs) or the
[known issues](../docs/known-issues.md). All labels are model-labelled.

## What they covered

| Part | Runs | Result |
|-|-|-|
| One node under random faults, with an own recorder and checker (`test/repro/core/lib/record_history.py`) | 332 runs, 6,898 faults, 1.1 million firings, 552,000 answers | No repeated identity or ID. The checker excuses losses near a fault, so it tests liveness weakly. |
| Random runbooks of handovers, planned stops, reloads and restores | 1,132 handovers, 744 stops | No repeat, and no loss beyond the printed cost or a fence |
| Upgrades with a rollback; backups beside other work | 30; 2,799 | No changed record |
| Lists and configuration files as people save them | 169 files | One bug |
| A gateway behind nginx, with kills and pauses | 35,058 queries, 4,226 duties | No wrong answer. Two explanations got 503, which is not traced. |
| Beacon API duties against the upstream's; boundary values on each listener | 18,474; 21,000 requests | Equal; no panic or race |

They did not test the bounds of 50 and 100 ms, because the host was saturated. They also did not run a power loss, TLS,
Lodestar, Helm, systemd, a host's own `upstream.Client`, or 1,000,000 validators.

## Leads

These come from reading, unless a run is named. None has been rechecked since the fixes.

**Clock and vote**

- A minority's deep reorg makes queries `unresolved` until the majority's next block.

**Gateway and clients**

- `writeEnd` sends `close_notify` with a deadline of 5 s, which a paused reader can miss.

**Beacon API**

- Nimbus marks a node incompatible after the gate's 400, until a check that runs every 2 s. That is no bug of dutyd: its source of 2023 does so after a beacon
  node's own 400, and also avoids a node after 500. Status 503 would make clients repeat the accepted messages, and has no `failures`.
- Payload data is released at the broadcast deadline. That is no bug either: it is the duty's offset, which `--duty-offsets` can advance, and the votes reach the next
  block [on a Lodestar chain](beacon-api-classes.md#on-a-lodestar-chain).

**From the testers of the fixes**

Nine further models each tried one area's fixes for about 30 minutes. The fixes that they wrote had a shorter trial or none.

- A damaged `.released` file fails `dutyd backup` until the next handover.
- Seed 92100243 (`--replicas --wrong-clocks --slots 100`) has `unresolved_without_cause`, and passes in 0.4.0. Seed 92100168
  repeats a duty in both.
- With 1,000 slots, seeds 85000001 to 85000300 have no repeat, lost record or wrong result after the fixes. Ten fail, and are not
  traced: 85000047, -079, -090, -098, -107, -117, -136, -143, -265 and -285. Nor are 79000233 and 79000315, which fail in 0.4.0 too.
- A second upstream that changes its fork in every slot causes up to 50% more requests to the healthy first.
- A gateway's firings have no `fired_at`, which a checker of clients' histories must accept.

**From a review of the changed checks**

- The plan `standby_attests_under_the_root_of_a_forked_backend` permitted no repeat on one seed. Its test now permits an
  unannounced standby's repeat in 2 of 20 seeds, which may include that seed.
- Three mutants remove a second, redundant rule too, and so are easier to catch: "one vote is enough", "events are counted
  instead of replicas" and "split ends no other lease".
- The simulated gateway's read-ahead credit never expires and is shared by subscribers, so its replays can be too fast.

**Operator's tools**

- `handover` and `maintenance` recognize a replica only while its gateway is connected.
- No bug: `maintenance` beside a forked upstream avoids an epoch's start (`TestRestartBesideAnotherBranchOrChainAvoidsAnEpochsStart`).
- No bug: `explain --cluster listed --cluster typo` is no error, because a scoped token can name a cluster before the list does.
- After `listen` or `tls-cert-file` is edited, commands with that configuration no longer reach the running node.
- `quorum` sends the configuration's `auth-token-files` by position to whichever URLs it gets.
- A missing `--validators-token-file` at a boot exits with 78, so systemd does not retry.
- A list with a header and no rows removes all validators at a reload. Under `index,notes`, the notes become cluster IDs.
- With `Parallel` pod management, an update can take a second replica down if the first is still down after the hook's 15 minutes. Kubernetes does not let an upgrade change that policy.

**From the testers of the work on overload**

Seven models each tried one area's changes for about 30 minutes, and then fixed what they had found. One more read those fixes. [The known issues](../docs/known-issues.md) have their open finds.

- A new admin token's first reload can wait longer under load.
- The window in which SIGKILL loses a reorg is probably longer since a large list's write gives way to firings.
- Two random histories differed between a long-running and a fresh gateway. The tester suspected its own checker, and did not repeat them.
- Beside replicas of 0.4.0, or a lasting disagreement, a gateway fetches each filtered slot twice. Disk faults during such replays were not tried, and neither the model nor the simulator covers them.
- Each unfiltered compact stream with notices keeps about 4 MB at the server with 1,000,000 validators.
- Unused TLS connections can fill the Beacon API's table for 30 s. With 1,024 open files, block production and publication share two connections.
- With other jitter, seed 110000346 lost 8,072 firings, also before these changes.
- Not tried: a gateway's queries with TLS, through handovers or with 1,000,000 validators; a gateway's revocations under load; a registration of 120,000 real entries.

## The third test, after the work on overload

Three models tested dd29cab6 for an hour each, and found 28 bugs. None repeated a duty, and one lost records.

| Part | Runs | Result |
|-|-|-|
| A node and replicas, with an own recorder and checker | 17 runs of 150 to 270 s, 519,602 requests, 1,132 faults with 53 power losses, 167 reorgs | 7 bugs. No repeat, skipped slot or leak. The checker's other reports were only sampled. |
| The Go client through TLS and nginx; the Beacon API with mocks and Lodestar | 108 and about 640 faults | 10 bugs, five of them in the repetition of fee recipients and registrations |
| The commands, on nodes and replicas | 165 moves, 212 restarts, 780,059 attestations | 11 bugs, in which a command or a state promised duties that did not fire |

They did not test the bound of 50 ms, systemd, Helm or the example signer. Their leads come from reading, unless a run is named.

**Store and gateway**

- After a restore or a move of the store, a new epoch lock or manifest can probably refer to copied set files that nothing has synced.
- Three replicas behind one proxy host share the gateway's 256 connections for queries, which a hung one can fill.
- A gateway's `/v1/upcoming` compares counts without roots, so a forked replica's count can confirm another's by chance.
- In one run, a duty that a reorg had moved read `unconfirmed` with the reason `reorg` in a gateway's first slot.
- No bug: a restarted gateway sends duties as `fired` that a later reorg in their slot has orphaned. A running node sent the same ones.
- A node answers `/v1/upcoming` with `unresolved` to a client that has half-closed its connection.
- With three replicas on TLS, two behind nginx, and saturated cores, 97% of one run's queries were `unresolved`.

**Beacon API**

- In one run, two of three beacon nodes restarted behind and outvoted a healthy one: a block was built on a parent three slots old.
- While the first of two beacon nodes misses a block, data to sign comes from it for 1 s after the second has the block.
- With a sole beacon node, 64 publications without an answer hold their route's permits for two minutes.
- Settings last three epochs, so a client that sends sync subscriptions once per period may lose them at a beacon node's restart.
- Events of a beacon node that is briefly off the winning branch are dropped. One run lacked a reorg's `block` event.

**Commands**

- In one run, the exporter dropped a cluster whose only lister was down, while another operator listed some of its validators under another ID.
- In one run, a hung list URL at the new node delayed the end of `dutyd handover` by 30 s.
- A handover's trial request tests only the attester route, and not the lookup.
- The exporter's cache of a gateway's list ignores the replicas' states. The check of the next epoch ignores sync and payload duties.

**From a review of the changed checks**

- `TestLargeSelectionsAtADistanceEndInTime` checks only the time, and would pass without a resolved query.
- No test covers a token's way from an HTTP request into a gateway's bulk queues, or a scoped status's `revoked_until`.
- The plan of `late-return-from-a-fork-without-a-stream` now has the rate 3. With the rate 100, 3 of 150 seeds still fail.
- A replica's revoked votes include its later duties of that slot. A clock correction by a reboot in a locked epoch probably revokes none.
