# A reorg between the two requests of a probe was ignored for a lease

- **Found by** seed 141010179.
- **Symptom:** An upstream without a stream reorged between its header and its duty response. It lost its vote after 3 s, and the other upstream's older lease verified the orphan again.
- **Cause:** The new root did not fit the header, so it counted as a stale backend's. The probe then repeated only the duty request for one lease. A new header was requested only for a root that was named for both boundaries.
- **Fix:** Five responses in a row with any such root request a new header.
- **Cost:** One header per series of such responses.
- **Tests:** `reorg_between_the_two_requests_of_a_probe_needs_only_a_new_header` in `internal/core/testdata/recovery.txt`.
