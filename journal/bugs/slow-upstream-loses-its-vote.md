# An upstream that answered each request in time lost its vote

- **Found by** a model tester.
- **Symptom:** At a start, and at each boundary without a stream, a fork on the second upstream beat a first one that took 1.5 s per request. One 503 of a rate limit did the same.
- **Cause:** A pending view had 3 s for up to five requests in a row, and any failure but 429 ended its vote.
- **Fix:** Each step of a probe gives the next one 3 s, once per step. A 503 leaves the pending vote alone.
- **Failed attempts:** One step per kind of request failed at 2.9 s: the two boundaries and a sync committee each need their own genesis request, one after the other.
- **Cost:** A slow upstream can hold a vote open for several of its answers, and one that answers 503 for 3 s.
- **Test:** `first_upstream_that_answers_each_request_in_time_keeps_its_vote_at_a_start`, `first_upstream_whose_rate_limit_refuses_with_503_keeps_its_vote` in `internal/core/testdata/contradictions.txt`.
