# A lookup from an outvoted upstream stayed in use for good

- **Found by** a model tester, twice.
- **Symptom:** A second upstream on a long fork answered the first lookup. With two swapped indices, every response of the healthy first was invalid, and 974 of 992 duties were lost, also after a restart. With exits that only the fork had, one status 500 silently ended those validators' attestations.
- **Cause:** `admitLookup` waited for the upstream's head, not for the vote, and nothing repeated the lookup of a confirmed or exited validator.
- **Fix:**
  - A lookup is held until its upstream supports the root in use, and dropped if it loses.
  - A *renewal* looks up the whole list anew. It starts when an upstream that answered without a majority is outvoted, or when the key mismatches come from upstreams that the others cannot outvote. Each upstream answers one per epoch, so a first upstream whose lookup alone is wrong gives way to the next.
  - The firer identifies attestations by index, so a key that moves could attest twice. It gets the fence of an addition.
  - An inactive validator is rechecked if the attester response assigns it a duty, or the request excludes it.
- **Tried:** Dropping a held lookup only for another final root made a start beside a first upstream with another fork schedule wait 3 s. As an urgent request, the recheck of an exited validator was hedged, and took 25 lookups in five epochs. It is now due at the end of the epoch.
- **Rejected:** A renewal after each deep reorg would send 40,000 keys ahead of the urgent duty requests. Correcting single rows takes two lookups, and the second goes to the wrong first upstream again.
- **Cost:** A first start beside a hung first upstream requests its duties after the vote instead of during it: one round trip. Under the attester fallback, the excluded validators are looked up once per epoch. A key that moves loses the rest of the epoch's attestations.
- **Limit:** The source of a lookup is not stored. After a restart, only a contradiction or the periodic refresh corrects it.
- **Test:** `internal/core/testdata/rootless.txt` and `internal/adapter/key_mismatch_test.go`.
