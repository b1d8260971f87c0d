# A search for exited validators cost the others their attestations

- **Found by** a model tester.
- **Symptom:** With 8 exits and a server that rejects them, 234 of 234 duties were lost to 271 serial requests. The isolation of rejected validators had introduced this, and its confirmations had doubled it.
- **Cause:** The lookup that shows all exits followed only a failed fallback, and the search kept the fallback from failing.
- **Fix:** An epoch's first fallback for attestations does not search. Its failure requests the lookup, and a search follows 10 s later.
- **Cost:** An active validator that a server rejects with 400 or 500 delays that set by 10 s.
- **Test:** `TestLookupOfExitsPrecedesTheSearchForARejectedValidator` in `internal/exchange`.
