# An old head was not polled at a start

- **Found by** a model tester, on real processes, before any release had the bug.
- **Symptom:** Without a stream and beside a hung upstream, a first start after 12 empty slots took 6.3 s instead of 3.1, and lost the duties of that time.
- **Cause:** The poll of the head waited 3 s while another upstream had shown none, on the assumption that the clock waits only for that upstream. After an old head, it needs a newer one.
- **Fix:** The head is polled from the start again.
- **Cost:** 25 ms of the collective's median start of 1,250 ms in virtual time.
- **Test:** `old_head_is_polled_without_a_stream_while_another_upstream_has_shown_no_head` in `internal/core/testdata/start_requests.txt`.
