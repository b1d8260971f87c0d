# Five routes ignored unknown parameters

- **Found by** a model tester.
- **Symptom:** `POST /v1/reload?dry_run=true` applied the list.
- **Cause:** Only handlers with parameters parsed the query.
- **Fix:** The router refuses any parameter unless the route declares that it has some.
- **Cost:** A probe or scrape with a parameter now gets 400.
- **Test:** `TestEveryRouteRefusesAnUnknownParameter` in `internal/httpapi`.
