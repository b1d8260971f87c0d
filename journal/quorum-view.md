# Seeing a quorum at risk

**Problem.** Three losses were staged on release 0.1.0: two of four operators down, two rebooted, three on a fork. No shipped alert
reported any, and with two dead the dashboard showed Ready 1 and Missed 0: a dead process exports nothing, and each survivor was right
about itself. Operators must not coordinate, so the view has to be computed by an observer.

**Decision.** Margin = operators that are up, ready and on the leading root, minus the threshold. `dutyd quorum` computes it from the
APIs, and six recording rules from the metrics.

| Question | Options | Choice |
|-|-|-|
| Which operators form a cluster? | A target label; a series per cluster in every scrape; that series on request | On request. A label cannot express overlapping clusters, and one process can serve 10,000, which no other scraper should pay for. Without the parameter, all targets are one cluster. |
| The clusters of a dead operator | `last_over_time` of its series; a rule that refers to its own last result | The rule. The range would read 600 samples per series and hour in each evaluation. |
| Comparing roots | A hash as the value; the root as a label | A label, beside the epoch. Two scrapes straddle each epoch boundary, so roots without their epoch would differ every 6.4 minutes. It costs one new series per epoch. |
| Does a fence count? | Any fence; only one that ends readiness | Readiness. All four operators add a validator together, and its fence would look like a lost quorum. |
| An operator that confirms no root | Dissenting; agreeing | Agreeing: it still fires its stored duties. Other alerts report its upstreams. |
| Three on one fork | They have a quorum; page | Page on any split. The observer cannot know the canonical side, and the margin is 0, not negative. |
| A pending deposit and a wrong key | One alert that pages; one of severity `info` | `info` after an hour. A lookup does not tell them apart. |

The first draft paged without a `for` duration. A reorg between two operators' scrapes then looks like a 2:2 split for one evaluation,
so only the warning is immediate, and the pages wait one more. With 12 s intervals that could take three slots, so they became 6 s.

Delay from the staged loss, in slots of 2 s with intervals scaled to 1 s; four processes and Prometheus 2.42 on two cores:

| Loss | `dutyd quorum` | Warning | Page |
|-|-|-|-|
| Two down | 0.01, 0.02, 0.02 | 0.48, 0.49, 0.46 | 0.97, 0.99, 0.97 |
| Two rebooted in an epoch without a lock | 0.53, 0.55, 0.55 | 0.53, 0.55, 0.55 | 1.48, 0.98, 0.98 |
| Three on a fork | 0.02, 0.03, 0.03 | 0.48, 0.48, 0.47 | 0.99, 1.01, 0.97 |

At 40,000 validators in 10,000 clusters, on a shared host, one run each: `dutyd quorum` over four nodes took 0.4 s, and a scrape 74 ms
and 564 KiB with the clusters, against 3 ms and 37 KiB without. The rules' cost at that size was not measured.

## Changing the beacon nodes

Five packages index their state by upstream. Remapping each would keep the leases of the nodes that stay, for five new code paths. A
restart inside the process needs none, but ends every subscription and voids a commit in flight. The chosen input forgets all upstreams
and keeps everything else, which is a state that the machine already handles after a start. It costs one round of identity requests and
probes, during which queries are unresolved and a due duty waits. In virtual time, a change every 780 ms across an epoch boundary lost no duty.
