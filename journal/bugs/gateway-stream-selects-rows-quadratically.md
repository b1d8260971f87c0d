# A gateway's stream of many clusters took quadratic time

- **Found by** the developer, who read the path of the largest operators' events, and then timed it.
- **Symptom:** A stream with a filter or a scoped token of 1,000 clusters needed 827 ms to encode 24,000 events, against 5.4 ms without a filter. That exceeds an aggregation's window with short slots. A subscription of the library did the same work for every single event.
- **Cause:** A gateway sends one event per validator, in batches of 32 KiB. Each batch selected and sorted the whole record's rows again.
- **Fix:** A cursor whose batch ends inside a record keeps the selection, while the rows and the filter are the same. It now takes 11 ms.
- **Cost:** A stalled stream holds 8 bytes for each of its rows in one record.
- **Test:** `TestFilteredCursorSelectsARecordsRowsOnce` and `TestChangedFilterAppliesInsideARecordAndAfterIt` in `internal/replicas`; `BenchmarkEncodeGatewayEvents` in `internal/httpapi`.
