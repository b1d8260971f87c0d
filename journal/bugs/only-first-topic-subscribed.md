# A server that reads one `topics` parameter sent no `chain_reorg`

- **Found by** a model tester.
- **Symptom:** After a reorg to a lower head, three orphaned proposals fired.
- **Cause:** `head` came first, so the stream looked complete.
- **Fix:** `chain_reorg` comes first. A stream without heads is reopened with both topics in one parameter.
- **Tried:** Commas from the start fail silently on Lodestar 1.5.1. A stream per topic would double the connections.
- **Cost:** On such a server, probes stand in for head events for about five slots after a start. One that lacks `head` needs one more attempt.
- **Test:** `TestUpstreamThatReadsOnlyTheFirstTopicsParameterSendsBothTopics`.
