# A held or delayed `Date` header hid a slow clock from the fence

- **Found by** a model reviewer, in 1 of 80 and 6 of 490 targeted plans.
- **Symptom:** A slow standby proposed or attested twice, although the headers were right.
- **Cause:** The core holds a head until it knows the upstream's spec, and the clock counted the hold as latency. A hold of 3 s made a `Date` that was 3 s ahead fit. A late repair had also capped the latency in a lead at 3 s.
- **Fix:** A header is dated at its receipt, and the cap is gone. If a leading first `Date` took over 3 s, the duties wait up to 3 s for a second one, so a hung probe still revives no fence.
- **Failed attempt:** A second probe after any slow first `Date`, also one that fits. It delayed the start of a fleet on overloaded upstreams beyond that test's bound.
- **Cost:** Without a second answer, the whole latency counts as lead, up to two slots plus 3 s.
- **Limit:** A response whose transit takes as long as the clock is slow shows no error.
- **Test:** The plans `slow_standby_with_a_delayed_date` and `slow_standby_beside_a_hung_upstream`, `TestDateThatIsDelayedInTransitCoversTrueTime` and `TestLatencyOfAHungProbeDoesNotCountAsDateLead`.
