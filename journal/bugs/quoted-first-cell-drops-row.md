# A row was dropped if its quoted first cell started like a comment

- **Found by** a model tester.
- **Symptom:** Three lists loaded without an error and lacked a validator.
- **Cause:** The parser removed a leading quote before its test for a comment, because spreadsheets quote comments that contain a comma.
- **Fix:** Under a header, such a line is parsed. If it is a valid row, it is an error that names both readings.
- **Cost:** A commented-out row that a tool has saved with all cells quoted needs an edit.
- **Test:** `quoted # cell` and `quoted // cell` in `internal/validatorfile/load_test.go`.
