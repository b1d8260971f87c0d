# A gateway crashed at its start beside a waiting subscriber

- **Found by** a model tester that restarted 12 gateways at once. About 1 start in 100 panicked.
- **Symptom:** A nil pointer dereference, if a signer already waited with a cursor in an ended slot.
- **Cause:** The step that learns the chain woke the subscribers before it stored the status. The rebuild took the chain from that status.
- **Fix:** A rebuild receives the chain that its log was started with, so no order of stores matters. The other readers of the status's chain start after `chainKnown`.
- **Cost:** None.
- **Test:** `TestReplayCanPrecedeTheFirstStatusWithAChain`.
