# Alternating backends made active validators unknown

- **Found by** a model tester.
- **Symptom:** Behind a round robin of which one backend refuses the lookup with 400, 2 of 64 validators were `not_assigned` for an epoch. The isolation of rejected validators had introduced this.
- **Cause:** Two rejections between successful control requests counted as proof against an ID, and two alternating backends produce that order.
- **Fix:** An ID is skipped after six rejections, six consecutive successful controls, and one more rejection. An inactive validator in a duty request still needs one of each.
- **Tried:** Concurrent confirmations were rejected: behind a rate limit they would never succeed.
- **Cost:** Ten more requests per invalid key and lookup, so the request budget of `TestRejectedIDDoesNotFailTheLookupOfTheOthers` rose from 70 to 100. A random balancer can still pass for an invalid key, at most once in 4,096 candidates.
- **Test:** `TestBackendThatRefusesTheRouteSkipsNoValidator` in `internal/adapter`.
