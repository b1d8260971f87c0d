# Behind a redirect, a gateway gave a scoped token all tenants' duties

- **Found by** a model tester.
- **Symptom:** The replicas' URLs redirected with 301. A token with 32 clusters received every cluster's duties and validators.
- **Cause:** The Go client moves a query of over 2 KiB into the body of a POST, and net/http follows a 301 with a GET without that body. A redirect that drops the query had the same effect on short ones.
- **Fix:** The client repeats the method and the body, and refuses a redirect that changes the query.
- **Cost:** A proxy that adds a query parameter by a redirect is refused.
- **Test:** `TestRedirectKeepsTheClustersOrFails` in `client`. The redirect of `TestQueryFollowsARedirect` in `gateway` dropped the cluster, and now has to keep it.
