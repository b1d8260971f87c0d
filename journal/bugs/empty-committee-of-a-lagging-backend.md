# A load balancer's lagging backend made payload attestations `not_assigned`

- **Found by** the long seeds 50010633, 61000755 and 61000944.
- **Symptom:** An upstream's header came from a backend inside the epoch, and its payload committees from one before it. That response had no rows, and was used for the whole epoch.
- **Cause:** Without another upstream, one response without rows counted as soon as the header showed the epoch.
- **Fix:** Unless another upstream confirms it, such a response needs eight repetitions, which are sent together. The first one with rows is used. The two shrunk plans, with 40 new seeds each, were wrong in 30 runs before and in none after.
- **Rejected, by reasoning:** Repeated headers test another route than the one that lags. Control validators in the request would prove the committee in one response, but some servers reject an exited or unknown index.
- **Cost:** Eight requests per epoch for a list without a seat, if it has one upstream or the others are down.
- **Limit:** One of two random backends answers all nine requests in 0.2% of the epochs.
- **Test:** `empty_payload_committee_of_a_lagging_backend_is_not_used` and the script after it. `list_without_a_seat_is_answered` now counts nine requests to a sole upstream.
