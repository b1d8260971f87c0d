# A firing waited for an optimistic flag that no probe could check

- **Found by** seed 671, traced by a model.
- **Symptom:** While three of four upstreams followed an optimistic fork, 13 firings of a settled set came seconds late, one by 7.8 s.
- **Cause:** A view that leaves the root under the flag is awaited until headers show whether the flag lasts. One upstream's headers all failed, and its events kept renewing its lease.
- **Fix:** Such a view has no vote once no header has arrived for 3 s.
- **Cost:** An upstream that flags every event and serves no header cannot lead a reorg. Headers that arrive slowly still prolong the wait: 7 s in seed 7400691.
- **Test:** `optimistic_fork_whose_headers_do_not_arrive_delays_a_duty_by_three_seconds` in `internal/core/testdata/vote.txt`, and `TestPlans/firing_waits_until_the_end_of_its_slot`.
