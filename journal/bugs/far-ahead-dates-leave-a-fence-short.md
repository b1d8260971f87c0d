# A very slow standby ignored right Date headers, and repeated duties

- **Found by** a model, in plans 79000395 and 79000535 of `experiments/handoverplans`.
- **Symptom:** A standby was 20 s slow at 6 s slots, and started after three empty slots, so the head looked current. All upstreams had right clocks, and it warned of them. It fired the primary's last slots again.
- **Cause:** A `Date` that leads by over two slots plus 3 s is refuted, and gave no lead at all. A smaller error postponed the fence by up to that time.
- **Fix:** If most `Date` headers are ahead, some of them that far, and no upstream is timely, the lead is that maximum. The next block then usually arrives early, which stops the clock. Plan 79000535 passes.
- **Limit:** Plan 79000395 still repeats, because its empty slots outlast the lead. An unbounded lead would silence a right clock for an hour after each restart, beside a sole upstream that is an hour fast.
- **Cost:** Beside such upstreams, a start loses two slots plus 3 s more, as it already did with a smaller error. The canonical firings of 1,500 plans are equal.
- **Test:** `TestMostDatesThatAreFarAheadGiveTheGreatestLead` in `internal/clock`. It replaces the row of `TestDateThatFitsOrIsBehindHasNoLead` that required no lead.
