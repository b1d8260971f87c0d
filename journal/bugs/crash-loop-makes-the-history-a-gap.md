# A crash loop made all earlier slots a gap

- **Found by** a model that read the documents.
- **Symptom:** After 64 starts, the oldest complete ranges were dropped, so a week of served slots gained `no_record` events.
- **Cause:** The bound on the ranges dropped the oldest ones, whatever their length.
- **Fix:** It drops the shortest, so a crash loop displaces only its own. A bound must stay, because each checkpoint has all ranges.
- **Cost:** None. The earlier of two merged gaps loses its validators, as before.
- **Test:** `TestAddTimeRangeOmitsTheShortestRanges` in `internal/record`.
