# One token's streams kept every other signer out

- **Found by** a model tester, on real processes.
- **Symptom:** While one token's streams filled the limit of subscribers, another token's signer got 503 at each reconnection, and lost its duties.
- **Cause:** The limit counted all tokens together.
- **Fix:** A further tenth of the connections is a reserve. A token can open a stream there while it has fewer than are left, so each takes at most half of the rest. Evicting the largest token's newest stream would be fairer, but breaks the promise to a live subscriber.
- **Cost:** Queries keep a tenth of the connections at worst, instead of a fifth. A signer with thousands of streams that all reconnect during such a flood gets only a twentieth of the connections.
- **Test:** `TestOneTokenCannotTakeEverySubscription` in `internal/httpapi`.
