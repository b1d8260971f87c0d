# A proxy's 404 selected the slow lookup

- **Found by** a model tester.
- **Symptom:** Half of the first starts with 40,000 validators took over three minutes.
- **Cause:** POST and GET alternated at each refusal, and the last one stayed.
- **Fix:** While the genesis, the spec or a fallback is refused too, the lookup stays with POST.
- **Cost:** None.
- **Test:** `TestProxyThatRefusesEveryRouteDoesNotSelectTheGetLookup`.
