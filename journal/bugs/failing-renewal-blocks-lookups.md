# A failing renewal blocked all other lookups

- **Found by** a model tester, from the code, and reproduced in a script.
- **Symptom:** A validator's wrong lifetime stayed until the epoch ended.
- **Cause:** A renewal took the place of any other lookup, and excludes the upstreams that have answered one in this epoch. The remaining upstream failed.
- **Wrong guess:** That it also blocked an added validator. A reload ends the exclusion.
- **Fix:** Other lookups go on beside a renewal that excludes an upstream.
- **Cost:** Two lookups can be in flight at once.
- **Test:** `failing_renewal_does_not_block_the_recheck_of_a_validator`.
