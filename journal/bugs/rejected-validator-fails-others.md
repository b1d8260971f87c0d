# One rejected validator failed the request for all

- **Found by** a model tester, and a model that reviewed the client.
- **Symptom:** One invalid key left every validator without duties. One exited validator cost all sync duties, or with status 404 all attestations.
- **Cause:** A lookup was all or nothing. Only 400 and 500 selected the fallback, which kept recently exited validators in sync requests.
- **Fix:** Any refusal selects the fallback. A rejected batch is bisected while a control request for another validator succeeds. An ID is skipped only after [repeated rejections](alternating-backends-skip-validators.md). With status 500, a lookup skips only an index whose successor the state lacks, where Teku fails. A probe tries a second validator.
- **Tried:** Controls after every failure tripled the requests to a failing route, so they are 10 s apart.
- **Cost:** About 2 log n requests per rejected validator and set.
- **Test:** `internal/adapter/rejections_test.go`, `TestEachRefusalOfADutyRequestSelectsItsFallback`.
