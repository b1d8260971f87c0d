# A proposal in a gateway's downtime raised no alert

- **Found by** a model tester.
- **Symptom:** A downtime of 20 s lost a block, and no alert fired.
- **Cause:** A gateway counts nothing for the slots before its start, and cannot know what its predecessor has delivered. Each replica
  counts the proposal as fired.
- **Fix:** `DutydProposalInGatewayDowntime` compares the replicas' count of proposals with the gateway's around its restart.
- **Cost:** A proposal between the gateway's last scrape and its stop raises it too. A gateway that returns under another `instance` label
  does not.
- **Test:** `TestProposalThatAGatewayMissesWhileDownRaisesAnAlert`, and a case in `alerts_test.yaml`.
