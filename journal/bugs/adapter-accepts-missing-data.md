# Through the adapter, a response without data meant "no duties"

- **Found by** a model tester.
- **Symptom:** An error body with status 200 made sync duties `not_assigned`.
- **Cause:** go-eth2-client returns an empty list if `data` is absent.
- **Fix:** An empty result needs `execution_optimistic` or `dependent_root` beside it. A body with one of those and no data is still indistinguishable from an empty list.
- **Cost:** A server that omits the required `execution_optimistic` cannot report an empty result.
- **Test:** `TestResponseWithoutDataIsAnError` in `adapters/eth2client`.
