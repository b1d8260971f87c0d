# Silently dead streams cost 10 s of duties at a ready gateway

- **Found by** a model tester, on real processes.
- **Symptom:** After lost NAT state, 52 of 52 duties were lost beside three `voting` replicas.
- **Cause:** The status request timed out and succeeded on a new connection, but only the idle timeout of 10 s replaced the stream.
- **Fix:** When a status request succeeds after a failure, a stream without an event since the failed request is reopened at once.
- **Cost:** A replica that returns from a pause can get a needless reconnection. If only the stream's connection dies, that still takes 10 s.
- **Test:** `TestSilentStreamIsReplacedOnceAFailedStatusRequestSucceedsAgain`.
