# Journal

Each entry records one design decision: the problem, the options with their figures, and what failed. It describes the
code at the time of that decision, and [the manual](../README.md#manual) describes the present. [`bugs/`](bugs) has one
entry per bug. All authors, testers and reviewers were models.

A *seed* is one random run of the [deterministic simulation](../docs/testing.md#deterministic-simulation). "The design"
is the target that release 0.4.0 was built to. Its three *outcomes* are [those of the vote](../docs/checker.md#terms).

## Key decisions

| Entry | Decision | Deciding figure |
|-|-|-|
| [Interval clock](interval-clock.md) | Time is an interval, and a duty fires only while all of it is inside the slot. | With clocks at ±500 ms, 11 of 16 clusters would have two operators that propose early. |
| [Wall clock](wall-clock.md) | No other clock replaces the wall clock; evidence can only stop firing. | The replacement caused 9 of 13 known clock issues. |
| [Timers](timers.md) | Wake by the runtime's timer plus a timerfd, without a busy-wait. | 0.17 ms late at the median, against 1.6 to 2.0 ms. |
| [Store engine](store-engine.md) | The store is a preallocated log, not bbolt. | A commit of 70 KB takes 0.8 ms, against 1.9; a bare sync takes 0.7 to 0.8. |
| [Rollback marker](rollback-marker.md) | An unsynced file outside the store detects a restored backup. | A second sync would double each commit, and detect no more. |
| [Damage](damage.md) | Every durable byte has a reference, and pruning records its limit. | A store that had lost 1,505 fired duties passed as a good backup. |
| [Limits of records](limits-of-records.md) | Seven losses stay, and are known issues. | A kill before and after a delivery leave the same bytes. |
| [Fired records](fired-records.md) | A synced record counts as fired. | Deciding it again after a kill gave one ID two firing times, up to 723 ms apart. |
| [Epoch lock](epoch-lock.md) | A stored promise lets a node attest after a reboot. | Without it, one reboot beside a dead operator cost 34,263 duties their quorum. |
| [Restart rules](restart-rules.md) | A restart keeps the epoch's attestations once an upstream confirms their root. | A restart of 5 s could lose 384 s of attestations. |
| [Cursor log](cursor-log.md) | Subscribers are cursors into one log, and are woken in batches. | Beside 10,000 subscribers, a proposal arrives in 0.9 ms instead of 117. |
| [Idle streams](idle-streams.md) | An idle stream has no goroutine. | 10,000 streams take a process to 74 MiB instead of 233. |
| [Batches and hedges](batches-and-hedges.md) | Fetch duties in one request, and send a duplicate if it is slow. | The p99 falls from 2,844 to 645 ms, for 1.5 requests per fetch. |
| [Duty decoding](duty-decoding.md) | Decode duties as a stream, into columns. | 40,000 duties take 54 to 59 ms and 1 MB, against 218 to 258 ms and 79 MB. |
| [Committees route](committees-route.md) | After a reorg, a long list reads the chain's committees. | 400,000 validators need 9 MB and 186 ms, against 104 MB and 370 ms. |
| [A smaller vote](smaller-vote.md) | A vote with half the lines stays an experiment. | In the later of two comparisons, it failed 25 of 387 seeds, against 20. |
| [Ablations of the core's rules](ablations.md) | Every mechanism of the vote has a gain, and two small rules are deleted. | Of 18 deletions that the core's tests allowed, 15 were worse with other seeds, in other tests or in a review. |
| [Replicas](replicas.md) | A duty fires at the second of three replicas, without a shared log. | Beside one upstream on a wrong branch, "first writer wins" loses 19,428 of 40,000 attestations; this loses none. |
| [Final removals](final-removals.md) | After a downtime, a stored list fires only once its source has confirmed it. | Firing it repeats every duty of moved validators; an empty list instead would lose the epoch. |
| [Capacity reports](capacity-reports.md) | The tools count a node only for the duties that its status shows it will fire. | Eight scripts found a counted node that did not fire. |
| [Failed reloads](failed-reloads.md) | A failed reload grants nothing, and applies the revocations that the files show. | Keeping the previous tokens ignored ten of ten revocations. |
| [Past slots at a gateway](past-slots.md) | A rebuild waits until the histories decide the slot, and counts each machine once. | A timer and copied stores gave wrong outcomes in the model's 5,832 cases; these rules give none. |
| [A gateway's replays and lists](gateway-replays.md) | The first selection of clusters reads a past slot for itself, with a digest of the rest. Any other reads it whole. | A slot of 1,000,000 validators takes 9 ms instead of 38. If every selection reads for itself, 300 streams take 32 s instead of 2. |
| [A gateway's events](gateway-events.md) | A gateway sends one event per validator, not per batch. | Batches are 3 to 8 ms faster, but lost 72 of 112,649 duties. |
| [A gateway's votes](gateway-votes.md) | A vote refers to its upcoming notice, and the count merges sorted lists. | After a reorg of 1,000,000 validators, a slot's event waited 1 s for the count, and now 8 ms. |
| [A gateway's queries](gateway-queries.md) | Small queries go to the replicas, and only large sets have a local copy. | Without the copy, 24 of 24 queries for a slot of 1,000,000 validators were `unresolved`; with it, the first. |
| [A gateway's fan-out](gateway-fan-out.md) | A query times out only while a replica is late, and a window keeps the backlog in the gateway. | With 3,000 connections, 4 cluster queries a second were resolved before, and 24,900 after. |
| [Priority of reloads](reload-priority.md) | A reload pauses from before each due time until its deliveries have ended. | In a loop of reloads at 1,000,000 validators, 36,196 events expired, and now none. |
| [Handover](handover.md) | The old node tells the new one what it has fired. | Moving 400 validators behind a fence lost 354 attestations. |
| [Deterministic simulation](deterministic-simulation.md) | Test the production state machine under seeded, overlapping faults. | Code that passed every scripted test failed 62 of the first 300 seeds. |
| [Independent checker](independent-checker.md) | The checker judges from the true chain, and copies no rule of the scheduler. | The one that did accepted all 57,321 firings under a non-canonical root in 40 seeds. |

## Design and interfaces

| Entry | Subject |
|-|-|
| [Prior art](prior-art.md) | What six production clients do on early wake-ups, reorgs, slow fetches and slow subscribers, and what follows |
| [State machine](state-machine.md) | One write at a time, deduplication off the firing path, no periodic validator lookup |
| [Firing protocol](firing-protocol.md) | Save, check again, then deliver; a durable fence for added validators |
| [Commit lead](commit-lead.md) | Saving a batch ahead of its due time, and why that is off by default |
| [Notices](notices.md) | Notices are present state, not log records; one interface for the library and the client |
| [Beacon API](beacon-api.md) | Stock clients: a verified root for forwarded duties, head events after the vote, and requests that wait for their firing |
| [Load on the Beacon API](beacon-api-load.md) | Shares of connections, memory and processors by client and route, and the time of 120,000 duties |
| [Random histories of the Beacon API](beacon-api-histories.md) | What overlapping faults can be required to leave intact, and the bugs that they showed |
| [The gate's signatures](gate-signatures.md) | Unsynced digests in the runtime directory, and why a refusal or a late answer releases nothing |
| [Classes of Beacon API routes](beacon-api-classes.md) | One forwarding rule each for reads, signed messages and settings, and what the gate cannot do |
| [Settings and partitions](settings-and-partitions.md) | Why peers ignored both Lodestar nodes after a partition, and why settings still go to every node |
| [Gloas](gloas.md) | Proposer preferences and payloads are notices; the port to Lodestar 2.2.0 |
| [Access](access.md) | A scope is the cluster filter; when a polled list is partial; why the chart never runs `init` |

## Clock

| Entry | Subject |
|-|-|
| [Clock check](clock-check.md) | Heads decide whether a clock is used; this replaced a vote on the current slot |
| [Time sources](time-sources.md) | The estimator that narrows the interval from NTP or the kernel |
| [Slot schedule](slot-schedule.md) | Following a fork to shorter slots |
| [Chain parameters](chain-parameters.md) | What proves a slot duration, and what removes a fork |
| [Ablations of the clock and the firing](clock-and-firing-ablations.md) | Which conditions of the clock, the firing, the misses and the actor a test or a seed needs |
| [Indistinguishable clock cases](indistinguishable-clock-cases.md) | The two situations behind each open issue of the clock and the fences |

## Store and restarts

| Entry | Subject |
|-|-|
| [Store format 2](store-format-2.md) | Key tables, durable outcomes, and writers that never delay a commit |
| [Derived misses](derived-misses.md) | One function derives misses; a gap is a range, and its duties are canonical or unknown |
| [Downtime report](downtime-report.md) | How release 0.3.0 rebuilt the misses of a downtime |
| [Crash loops](crash-loops.md) | A failed start leaves nothing that grows, and a stored chain outlasts upstreams of another one |
| [Start time](start-time.md) | From exec to the first firing |
| [Restart time](restart-time.md) | A cache of the validator lookup, a radix sort, and a port that opens first |
| [Indistinguishable restarts](indistinguishable-restarts.md) | The repeats around a restart that were fixed, the pairs behind the others, and four wider fences |
| [Standbys and wrong clocks](standbys-and-wrong-clocks.md) | The causes of the remaining repeats, three rejected rules, and evidence that is not used |
| [Restarts on machines](restarts-on-machines.md) | Real power loss, a restart without upstreams, and the upgrade from 0.1.0 |

## The vote among upstreams

| Entry | Subject |
|-|-|
| [Votes and leases](votes-and-leases.md) | How release 0.1.0 chose the root in use, and for how long it was verified |
| [Views and the vote](upstream-views.md) | The rules that replaced 0.1.0's, and their limits |
| [Invariants of the vote](vote-invariants.md) | Stored suspensions, impaired upstreams, and what headers by root decide |
| [Block tree](block-tree.md) | Headers by root decide incorrect roots, v1 proposers and checkpoints; empty committees and omitted validators |
| [Chain discovery](chain-discovery.md) | Only a genesis response proves a chain, and an old head does not withhold slots |
| [Causes of failing seeds](seed-triage.md) | A verdict on each failure among 1,100 seeds |
| [Failing seeds of the vote](vote-seeds.md) | Their causes, firings under another root, and a healthy node's requests |
| [Wrong roots by invariant](wrong-roots.md) | Untested roots, suspensions that ended without an answer, and the budget of probes |
| [Lower heads and empty slots](lower-heads.md) | The causes of ten wrong seeds and of the late firings, and what each rule for liveness costs in wrong firings |
| [The vote on rows](row-votes.md) | Why a set waits for a second upstream, what that costs, and the retries of a failing route |
| [Dissent and support](dissent-and-support.md) | Why a discounted dissent no longer elects a root, and each cause's rate in aimed plans |
| [Sync aggregates in a split](sync-aggregates.md) | How the blocks show which branch the network follows, with each cause's rate |
| [Indistinguishable inputs](indistinguishable-inputs.md) | The two situations of each wrong answer that remains |

## Requests to upstreams

| Entry | Subject |
|-|-|
| [Upstream client](upstream-client.md) | The public client interface, fallbacks behind a rate limit, and the JSON decoders |
| [Request controller](request-controller.md) | Hedges and concurrency from observed latency and rejections; this replaced the overload rules below |
| [Unanswered requests](unanswered-requests.md) | Stalled responses, hung requests, polls under a rate limit and slow uploads |
| [Fetch time](fetch-time.md) | Where a start and a reorg spend their time; concurrent lookups, gzip on slow links, and the floor of idle CPU |
| [Probe bursts](probe-bursts.md) | A random probe lead, so that processes do not probe together |
| [Upstream overload](upstream-overload.md) | Later hedges and fewer requests after a 429 or 503 |
| [Mass starts and refetches](fleet-resolve.md) | Fewer start-up requests, routine requests that yield, and a queue detected from latency |
| [Hedges at the end of an overload](hedge-recovery.md) | Hedges resume gradually and then catch up; the first probe confirms the sync committee |
| [Upstream connections](upstream-connections.md) | What limited 40,000 processes: packet loss at the upstreams, and processes per machine |

## Operation

| Entry | Subject |
|-|-|
| [Explaining a slot](explain.md) | Deliveries as runs of event IDs; an absence counts only between linked blocks |
| [Maintenance](maintenance.md) | Predicting a stop's cost with the node's own fence rules, and turns between operators |
| [Fleet commands](fleet-commands.md) | Which subscribers count as signers; `duties`, `validators` and `quorum` at 1,000,000 validators |
| [Quorum view](quorum-view.md) | An observer computes each cluster's margin; reloading the beacon nodes |
| [Quorum exporter](quorum-exporter.md) | The margin in Prometheus, readiness per type, and crash loops |
| [Validator files](validator-files.md) | Which irregular input is accepted, and which is an error |
| [List changes](list-changes.md) | A reload costs the change, not the list |
| [Logging](logging.md) | Logs that neither flood nor block |
| [Service settings](service-settings.md) | The unit's start, time synchronization, memory locking and CPU weight |
| [A busy host](busy-host.md) | What the commit lead, the memory lock and the CPU weight gain, and what the lead costs |

## Speed

| Entry | Subject |
|-|-|
| [Firing path](firing-path.md) | Where a firing's lag and the idle CPU time go, and what reduced them |
| [Simultaneous firing](simultaneous-firing.md) | The quorum lag by stage, and a timer slack on the monitor thread alone |
| [Wake-up count](wakeup-count.md) | The serial wake-ups and disk requests of a firing, and why none was removed |
| [Steady cost](steady-cost.md) | Fewer wake-ups per slot, and less memory per lookup |
| [Daemon footprint](daemon-footprint.md) | The fixed memory cost of a process |
| [Latency under load](latency-under-load.md) | Why the slowest queries and subscribers are slow, and pooled buffers |
| [Expensive requests](expensive-requests.md) | Whole slots, replays and new connections run at a lower priority |
| [Classes of work](overload-classes.md) | Why no client load costs a duty, and what the queues cost |
| [Accept queue](accept-queue.md) | A short listen backlog keeps queries fast after a pause |
| [Stalled streams](stalled-streams.md) | A limit on the retransmission timeout of event streams |
| [Exit time](exit-time.md) | Why closing 10,000 streams, or freeing 330 MiB, takes more than 100 ms |
| [Call survey](call-survey.md) | The slowest calls at 1,000,000 validators |
| [Peak load](peak-load.md) | Where one node's time goes under 10,000 streams, queries and a reorg, and what each change gained |
| [Host delay](host-delay.md) | What virtual machines and their network add to lag and query time |
| [Scale runs](scale-runs.md) | The collective, ten times it and one process per seat, as a ratio to a bare sleep and sync |
| [Where the collective's time goes](collective-time.md) | Each phase beside its limit; three replicas per operator through real faults; ten times the size |
| [The collective's start and reorg](start-and-reorg-time.md) | A race of the upstreams for short lists, why a start keeps its proofs, and the capacity that bounds it |
| [The replicated collective at peak load](collective-overload.md) | The same table through a reorg and a replica's failure, before and after the work on overload |
| [Results of the work on overload](overload-results.md) | Every run before and after on a separate machine, and which targets are met |
| [Earlier benchmarks](earlier-benchmarks.md) | The figures of the commits before release 0.2.0 |

## Simulation and tests

| Entry | Subject |
|-|-|
| [State machine scripts](core-test-scripts.md) | Tests as scripts of inputs and expectations |
| [One plan for seeds](one-plan-for-seeds.md) | Seeds and process runs share a plan, a node and a checker |
| [Simulated node](simulated-node.md) | One model of a beacon node, and the avoidable loss that it shows |
| [Simulation speed](simulation-speed.md) | Where a seed spends its CPU time, and what reduced it |
| [Simulator harness](simulator-harness.md) | Keeping the simulator out of its own measurements |
| [A gateway without a store](stateless-gateway.md) | The attempts at five repeats and lost reports, and why a part of each remains |
| [A gateway uses its replicas' clocks](gateway-clocks.md) | The deadline with short slots, and the votes of a replica with a wrong clock |
| [Simulating replicas](replica-simulation.md) | A gateway is judged by a node's rules and by its replicas' votes, and what its seeds found |
| [Convergence](convergence.md) | After its faults end, a node must answer as a new one does |
| [Seeds that broke P1 or P2](unexplained-seeds.md) | The cause of each in 10,000 seeds: two product faults, wrong clocks and two errors of the checker |
| [Soak runs](soak.md) | The defects that long runs with random faults found |
| [Checker](checker.md) | Exemptions follow from the scenario, never from the daemon's own reasons |
| [Checker's allowances](checker-allowances.md) | Planted defects inside each exemption, its ablation, those that remain by choice, and the review of changed tests |
| [Checker comparison](checker-comparison.md) | What only the old checker reports, the new one's errors, and seeds that no scheduler could pass |
| [Signers on a real chain](signers.md) | Four example signers drive Lodestar to finality |
| [Inside Charon](charon-simnet.md) | dutyd in place of Charon's scheduler |
| [Reliable CI](reliable-ci.md) | A false alarm after a reload, and what else real-time tests depended on |

## Reviews and trials

| Entry | Subject |
|-|-|
| [Audit](audit.md) | An independent record and checker on separate machines, and what they found |
| [Clients' histories at a gateway](gateway-histories.md) | An independent record and checker under each fault of a replica, and eight findings |
| [Operator's trial](operator-trial.md) | A model without the code runs the Beacon API, the Gloas notices, backups, token reloads and the exporter from the manual |
| [Trial of the operator's tools](operator-tools-trial.md) | A model without the code runs scoped tokens, explain, quorum, maintenance, handover, polled lists and the chart from the manual |
| [Beacon API review](beacon-api-review.md) | Mismatches with the specification and with server sources, and their fixes |
| [Maintainer review](maintainer-review.md) | A model that knew only the architecture page adds a feature |
| [Style review](style-review.md) | The code beside raft's conventions, and which lists refuse an unset key |
| [Test review](test-review.md) | Which tests became weaker with the new clock, records and checker |
| [Exemption review](exemption-review.md) | A verdict on each exemption of the checker and each weakened test |
| [Review of the limits](review-of-limits.md) | A second model's verdict on each pair of indistinguishable situations, and on the lists of changed tests |
| [Review of the checks](review-of-checks.md) | A model's verdict on the changed checks, three late fixes and the remaining pairs, and which known issues are unavoidable |
| [Review of the release](review-of-the-release.md) | A model's verdict on the last changes of the product and its tests, with seven rejections |
| [Tests from outside](outside-tests.md) | What three models covered in 0.4.0, and the leads that nobody has followed |
| [Final check](final-check.md) | A model's check of the promises from outside, on the release's code |
| [Review of the tools and the speed work](review-of-tools-and-speed.md) | A second model's verdict on the faster fetching, the handover and the changed tests, and three wrong answers that it found |
