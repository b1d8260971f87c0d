# A kill during `--list-timeout` lost the epoch

- **Found by** a model review; the manual had only a warning.
- **Symptom:** The next poll removed the validators without a receipt, a second run failed, and step 4 was fenced.
- **Cause:** The old node forgot the request with its connection.
- **Fix:** It keeps the request for an hour beyond its wait. A poll that would remove its selection performs the release, after the slot's last duty. Keeping the validators until the timeout instead would fire what the operator believes removed.
- **Cost:** That poll's removal takes up to a slot longer. The slots until the second run are still lost.
- **Test:** `TestPollReleasesTheValidatorsOfAKilledCommand` in `internal/handover`.
