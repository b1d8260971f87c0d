# A stream that closed once a minute discarded every long lookup

- **Found by** a model tester, on real processes. It was a regression of [another fix](brief-switch-to-another-chain.md).
- **Symptom:** The GET lookup of 40,000 validators took 71 s, and a proxy closed the stream every 60 s. Nothing ever fired.
- **Cause:** A closed stream voids the lookup in flight. The guard against starvation assumed that a request lasts under a minute, but one in many batches has no bound.
- **Fix:** The repetition of a voided request is not voided again.
- **Rejected:** Keeping the first result, which can hold another chain's indices.
- **Cost:** Such a first start still takes two lookups: the first duty fired after 142 s, against 72 s in 0.2.0. A second brief switch during the repetition goes unnoticed.
- **Test:** `lookup_that_is_longer_than_each_connection_of_the_stream_is_discarded_only_once`.
