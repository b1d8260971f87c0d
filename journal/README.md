# Journal

One entry per design decision: the problem, the options with their figures, and what failed. An entry describes the code at the
time of its decision. [The manual](../README.md#manual) describes the present. [`bugs/`](bugs) has one entry per bug: who found it, its cause,
the fix, its cost and its test.

| Area | Entry | Decision |
|-|-|-|
| Design | [Prior art](prior-art.md) | What six production clients do on early wake-ups, reorgs, slow fetches and slow subscribers, and what follows |
| | [State machine](state-machine.md) | One write at a time, deduplication off the firing path, no periodic validator lookup |
| | [Firing protocol](firing-protocol.md) | Save, check again, then deliver; a durable fence for added validators |
| | [Commit lead](commit-lead.md) | Saving a batch ahead of its due time, and why that is off by default |
| | [Cursor log](cursor-log.md) | One event log with a cursor per subscriber, instead of queues |
| | [Beacon API](beacon-api.md) | Stock clients: a verified root for forwarded duties, head events after the vote, and a gate by slot |
| | [Explaining a slot](explain.md) | Deliveries as runs of event IDs; an absence counts only between linked blocks |
| | [Replicas](replicas.md) | Two votes of three unchanged nodes, instead of a shared log, and the model of ended slots |
| | [A gateway's events](gateway-events.md) | One event per validator instead of per batch, and what that costs a signer |
| | [Clients' histories at a gateway](gateway-histories.md) | An independent record and checker under each fault of a replica, and eight findings |
| | [Access](access.md) | A scope is the cluster filter; when a polled list is partial; why the chart never runs `init` |
| | [Notices](notices.md) | Notices are present state, not log records; one interface for the library and the client |
| | [Gloas](gloas.md) | Proposer preferences and payloads are notices; the port to Lodestar 2.2.0 |
| Time | [Interval clock](interval-clock.md) | Time as an interval, and the evidence that confirms a clock after a start or a step |
| | [Clock check](clock-check.md) | Heads decide whether a clock is used; replaces the votes on slots |
| | [Wall clock](wall-clock.md) | No other clock replaces the wall clock; the counterexample behind each remaining rule |
| | [Indistinguishable clock cases](indistinguishable-clock-cases.md) | The two situations behind each open issue of the clock and the fences |
| | [Slot schedule](slot-schedule.md) | Following a fork to shorter slots |
| | [Time sources](time-sources.md) | The estimator that narrows the interval from NTP or the kernel |
| | [Timers](timers.md) | The runtime's timer plus a timerfd, without a busy-wait |
| | [Steady cost](steady-cost.md) | Fewer wake-ups per slot, and less memory per lookup |
| Store | [Store engine](store-engine.md) | A preallocated segment log instead of bbolt or a WAL library |
| | [Rollback marker](rollback-marker.md) | An unsynced file outside the store detects a restored backup |
| | [Store format 2](store-format-2.md) | Key tables, durable outcomes, and writers that never delay a commit |
| | [Fired records](fired-records.md) | A synced record is fired; copies of a running node |
| | [Epoch lock](epoch-lock.md) | Attesting after a reboot without trusting the disk, with a counterexample per rule |
| | [Downtime report](downtime-report.md) | How release 0.3.0 rebuilt the misses of a downtime |
| | [Derived misses](derived-misses.md) | One function derives misses; a gap is a range, and its duties are canonical or unknown |
| | [Restart rules](restart-rules.md) | A downtime across an epoch's start keeps the attestations of the stored root |
| | [Handover](handover.md) | The new node fires only what the old one would have; the lists stay the only owner |
| | [Test review](test-review.md) | Which tests became weaker with the new clock, records and checker |
| | [Start time](start-time.md) | From exec to the first firing |
| Upstreams | [Votes and leases](votes-and-leases.md) | How release 0.1.0 chose the root in use, and for how long it was verified |
| | [Block tree](block-tree.md) | Headers by root decide incorrect roots, v1 proposers and checkpoints; empty committees and omitted validators |
| | [A smaller vote](smaller-vote.md) | Half the lines, but no fewer failures, so it stays an experiment; the gain of each rule |
| | [Chain discovery](chain-discovery.md) | Only a genesis response proves a chain, and an old head does not withhold slots |
| | [Unanswered requests](unanswered-requests.md) | Stalled responses, hung requests, polls under a rate limit and slow uploads |
| | [Views and the vote](upstream-views.md) | The rules that replaced those, and their remaining limits |
| | [Invariants of the vote](vote-invariants.md) | Stored suspensions, impaired upstreams, and what headers by root decide |
| | [Causes of failing seeds](seed-triage.md) | A verdict on each failure among 1,100 seeds |
| | [Failing seeds of the vote](vote-seeds.md) | Their causes, firings under another root, and a healthy node's requests |
| | [Wrong roots by invariant](wrong-roots.md) | Untested roots, suspensions that ended without an answer, and the budget of probes |
| | [Indistinguishable inputs](indistinguishable-inputs.md) | The two situations of each wrong answer that remains |
| | [Maintainer review](maintainer-review.md) | A model that knew only the architecture page adds a feature |
| | [Style review](style-review.md) | The code beside raft's conventions, and which lists refuse an unset key |
| | [Fetch time](fetch-time.md) | Where a start and a reorg spend their time; concurrent lookups, gzip on slow links, and the floor of idle CPU |
| | [Committees route](committees-route.md) | A long list's attesters after a reorg, bound to their root by a sample |
| | [Request controller](request-controller.md) | Hedges and concurrency from observed latency and rejections; replaces the overload rules below |
| | [Upstream client](upstream-client.md) | The public client interface, fallbacks behind a rate limit, and the JSON decoders |
| | [Batches and hedges](batches-and-hedges.md) | The batch size and the hedge schedule |
| | [Probe bursts](probe-bursts.md) | A random probe lead, so that processes do not probe together |
| | [Upstream overload](upstream-overload.md) | Later hedges and fewer requests after a 429 or 503 |
| | [Mass starts and refetches](fleet-resolve.md) | Fewer start-up requests, routine requests that yield, and a queue detected from latency |
| | [Hedges at the end of an overload](hedge-recovery.md) | Hedges resume gradually and then catch up; the first probe confirms the sync committee |
| | [Upstream connections](upstream-connections.md) | What limited 40,000 processes: packet loss at the upstreams, and processes per machine |
| | [Duty decoding](duty-decoding.md) | Streaming decoding into columns |
| | [Beacon API review](beacon-api-review.md) | Mismatches with the specification and with server sources, and their fixes |
| Daemon | [Firing path](firing-path.md) | Where a firing's lag and the idle CPU time go, and what reduced them |
| | [Latency under load](latency-under-load.md) | Why the slowest queries and subscribers are slow, and pooled buffers |
| | [Expensive requests](expensive-requests.md) | Whole slots, replays and new connections run at a lower priority |
| | [Idle streams](idle-streams.md) | A stream has a goroutine only while it writes; who runs first under load |
| | [Call survey](call-survey.md) | The slowest calls at 1,000,000 validators |
| | [Fleet commands](fleet-commands.md) | Which subscribers count as signers; `duties`, `validators` and `quorum` at 1,000,000 validators |
| | [Maintenance](maintenance.md) | Predicting a stop's cost with the node's own fence rules, and turns between operators |
| | [List changes](list-changes.md) | A reload costs the change, not the list |
| | [Simultaneous firing](simultaneous-firing.md) | The quorum lag by stage, and a timer slack on the monitor thread alone |
| | [Restart time](restart-time.md) | A cache of the validator lookup, a radix sort, and a port that opens first |
| | [A busy host](busy-host.md) | What the commit lead, the memory lock and the CPU weight gain, and what the lead costs |
| | [Restarts on machines](restarts-on-machines.md) | Real power loss, a restart without upstreams, and the upgrade from 0.1.0 |
| | [Crash loops](crash-loops.md) | A failed start leaves nothing that grows, and a stored chain outlasts upstreams of another one |
| | [Exit time](exit-time.md) | Why closing 10,000 streams takes more than 100 ms |
| | [Earlier benchmarks](earlier-benchmarks.md) | The figures of the commits before release 0.2.0 |
| | [Daemon footprint](daemon-footprint.md) | The fixed memory cost of a process |
| | [Accept queue](accept-queue.md) | A short listen backlog keeps queries fast after a pause |
| | [Quorum exporter](quorum-exporter.md) | The margin in Prometheus, readiness per type, and crash loops |
| | [Stalled streams](stalled-streams.md) | A limit on the retransmission timeout of event streams |
| | [Validator files](validator-files.md) | Which irregular input is accepted, and which is an error |
| | [Logging](logging.md) | Logs that neither flood nor block |
| | [Quorum view](quorum-view.md) | An observer computes each cluster's margin; reloading the beacon nodes |
| | [Service settings](service-settings.md) | The unit's start, time synchronization, memory locking and CPU weight |
| Testing | [Deterministic simulation](deterministic-simulation.md) | Its design, the defects that it found, and those that it missed |
| | [Seeds that broke P1 or P2](unexplained-seeds.md) | The cause of each in 10,000 seeds: two product faults, wrong clocks and two errors of the checker |
| | [One plan for seeds](one-plan-for-seeds.md) | Seeds and process runs share a plan, a node and a checker |
| | [Simulation speed](simulation-speed.md) | Where a seed spends its CPU time, and what reduced it |
| | [Simulated node](simulated-node.md) | One model of a beacon node, and the avoidable loss that it shows |
| | [State machine scripts](core-test-scripts.md) | Tests as scripts of inputs and expectations |
| | [Signers on a real chain](signers.md) | Four example signers drive Lodestar to finality |
| | [Inside Charon](charon-simnet.md) | dutyd in place of Charon's scheduler |
| | [Reliable CI](reliable-ci.md) | A false alarm after a reload, and what else real-time tests depended on |
| | [Soak runs](soak.md) | The defects that long runs with random faults found |
| | [Operator's trial](operator-trial.md) | An outsider runs the Beacon API, the Gloas notices, backups, token reloads and the exporter from the manual |
| | [Trial of the operator's tools](operator-tools-trial.md) | An outsider runs scoped tokens, explain, quorum, maintenance, handover, polled lists and the chart from the manual |
| | [Audit](audit.md) | An independent record and checker on separate machines, and what they found |
| | [Checker](checker.md) | Exemptions follow from the scenario, never from the daemon's own reasons |
| | [Checker's allowances](checker-allowances.md) | Planted defects inside each exemption, its ablation, those that remain by choice, and the review of changed tests |
| | [Exemption review](exemption-review.md) | A verdict on each exemption of the checker and each weakened test |
| | [Review of the limits](review-of-limits.md) | A second model's verdict on each pair of indistinguishable situations, and on the lists of changed tests |
| | [Review of the tools and the speed work](review-of-tools-and-speed.md) | A second model's verdict on the faster fetching, the handover and the changed tests, and three wrong answers that it found |
| | [Checker comparison](checker-comparison.md) | What only the old checker reports, the new one's errors, and seeds that no scheduler could pass |
| | [Independent checker](independent-checker.md) | Judging from the ground truth and three outcomes, with five totals that have no exemption |
| | [Convergence](convergence.md) | After its faults end, a node must answer as a new one does |
| | [Simulator harness](simulator-harness.md) | Keeping the simulator out of its own measurements |
| | [Simulating replicas](replica-simulation.md) | A gateway is judged by a node's rules and by its replicas' votes, and what its seeds found |
| | [Host delay](host-delay.md) | What virtual machines and their network add to lag and query time |
| | [Wake-up count](wakeup-count.md) | The serial wake-ups and disk requests of a firing, and why none was removed |
| | [Peak load](peak-load.md) | Where one node's time goes under 10,000 streams, queries and a reorg, and what each change gained |
| | [Scale runs](scale-runs.md) | The collective, ten times it and one process per seat, as a ratio to a bare sleep and sync |
| | [Where the collective's time goes](collective-time.md) | Each phase beside its limit; three replicas per operator through real faults; ten times the size |
