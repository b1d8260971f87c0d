# A row that was commented out stayed scheduled

- **Found by** a model tester.
- **Symptom:** Under the header `name,pubkey,cluster`, `//` before a row had no effect, so validators that had moved fired on two nodes. 0.1.0 read such rows as comments.
- **Cause:** If the first column is ignored, a comment needed a space, so that a name could start with `#`. The rule also caught `//`.
- **Fix:** `//` always starts a comment. A valid row that starts with `#` is ambiguous and refused, unless that cell is a spreadsheet error or every row is numbered as in `#7`.
- **Cost:** A list with other names that start with `#` needs an edit.
- **Test:** `TestTextListsLoadAsPeopleSaveThem` and `TestErrorNamesFileAndLine` in `internal/validatorfile`.
