# Pruned files read as damage

- **Found by** a model tester, with real processes.
- **Symptoms and causes:** `dutyd records` or `dutyd backup` exited 1 for a healthy store.
  - After a rollback: 0.4.0 prunes without raising `N.pruned`, and readers trusted the stale file.
  - After an upgrade with a longer retention: the first limit did not cover the log that 0.4.0 had pruned last.
  - Beside a running node: a log was pruned after the reader had indexed it, or its key table while the reader had the log open. 0.4.0 has the last case too.
- **Fix:** The manifest says whether its writer raises the limit. A start deletes a stale limit, and a first limit covers the missing logs before the oldest one. A reader closes its files before it tests which logs are pruned.
- **Cost:** Without a valid limit, a deletion of the oldest logs passes as pruning.
- **Open:** By reading, a cluster list that 0.4.0 has pruned can still be reported after an upgrade with a longer retention.
- **Tests:** The first three in `internal/store/prune_limit_test.go`.
