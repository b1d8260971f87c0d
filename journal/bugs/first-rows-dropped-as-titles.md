# A damaged first row was skipped as a title

- **Found by** a model tester.
- **Symptom:** `#N/A,alpha`, `,alpha` or `NaN,alpha` in the first line removed that validator silently. A quoted `"#N/A"` was a comment in any line.
- **Cause:** `isTitle` accepted any line whose first word has no digit.
- **Fix:** A spreadsheet error or a non-number is never a title. Without a header, neither is a line with an empty first cell, or one whose second cell is a cluster of the file. `pending,solo`, whose cluster has no other row, still cannot be told from a header in another language.
- **Cost:** None.
- **Test:** `TestErrorNamesFileAndLine` in `internal/validatorfile`.
