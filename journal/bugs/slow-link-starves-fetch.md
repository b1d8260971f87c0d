# On a slow link, repeated requests kept a large response from finishing

- **Found by** a model tester.
- **Symptom:** At 8 Mbit/s the lookup of 40,000 validators never finished.
- **Cause:** Only the first row extended the attempt's timeout, so an arriving response counted as lost and was requested three more times.
- **Fix:** Every 512 rows extend it, and cancel the other attempts at the same need and [upstream](slow-response-cancels-other-upstreams.md). That start is ready after 40 s.
- **Tried:** The timeout alone let the lookup finish, but not the duties: their hedges had been sent before the first row.
- **Cost:** One input of the actor per 512 rows. The limit of 60 s applies to each such part.
- **Test:** `TestArrivingRowsAreReportedRepeatedly`, `TestLargeResponseCancelsItsHedgesAndIsNotLostWhileItArrives`.
