# A variable inside a path was taken literally

- **Found by** a model tester.
- **Symptom:** `data-dir: /state/$USER/data` created a directory named `$USER`.
- **Cause:** `ExpandPath` checked only the first component.
- **Fix:** it checks every component. Refusing all such paths would have locked out a store that an earlier release created there, so a name that exists is accepted.
- **Cost:** none.
- **Test:** `TestVariableInAnyPathComponentIsRefusedUnlessItExists` in `internal/settings`.
