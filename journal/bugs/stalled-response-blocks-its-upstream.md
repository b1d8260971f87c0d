# A stalled response kept its recovered upstream from being asked again

- **Found by** a shrunk plan of the simulator.
- **Symptom:** All four upstreams stalled after their first rows, and one recovered. Duties were lost until its first request timed out, after 60 s.
- **Cause:** A repetition went to the upstream with the fewest attempts in flight, and the stalled one still counted. The repetitions alternated between two other upstreams. An earlier note blamed the attempt's timeout, which was a wrong guess.
- **Fix:** Once the last attempt is lost, the next goes to the upstream that was asked least recently, among those that answer. The plan failed with 29 of 40 seeds before, and with none after.
- **Cost:** None was measured.
- **Test:** The plan `stalled_response_blocks_no_recovered_upstream`.
