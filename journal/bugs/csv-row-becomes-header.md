# A row without a key removed every validator after it

- **Found by** a model tester.
- **Symptom:** With the header `name,pubkey,cluster`, the row `Validator #3,#N/A,alpha` made a reload drop 62 of 64 validators without an error.
- **Cause:** Any row without a validator could become a new header, and `Validator #3` matched the column name `validator`. So did each later row.
- **Fix:** A number sign before a digit is no comment. A later header must consist of column names or cells of the previous header.
- **Cost:** Concatenated files whose headers have different unknown columns are refused.
- **Test:** `TestErrorNamesFileAndLine` in `internal/validatorfile`: the cases without a key.
