# A slow upstream without the header route lost its vote

- **Found by** a model tester.
- **Symptom:** The first upstream answered each request in 2 s and refused the header with 404. After a restart, the second upstream's fork fired 14 duties.
- **Cause:** Each answered step of a probe gives the next one 3 s, but the refusal that selects the sync status was no step.
- **Fix:** It is one.
- **Cost:** Such an upstream's vote can be awaited for 3 s more.
- **Test:** `first_upstream_without_the_header_route_keeps_its_vote_at_a_start` in `internal/core/testdata/contradictions.txt`.
