# A damaged first row was skipped as a title

- **Found by** a model tester, with variants of a list.
- **Symptom:** A reload removed the validator whose row had become `n/a,alpha`.
- **Cause:** A title counted as a row only if another row had its cluster.
- **Fix:** A title that starts with a usual word for a missing value is a row too. I first refused each title of two one-word fields, which also refuses an unknown header such as `nr,group`.
- **Cost:** Another word in that place still reads as a header, and is logged as skipped.
- **Test:** `TestErrorNamesFileAndLine` in `internal/validatorfile`.
