# An empty setting was a value

- **Found by** two model testers.
- **Symptom:** `listen: ""`, as a template writes for an undefined variable, listened on every interface and a random port if a token was set. Other empty keys failed the start.
- **Cause:** `loadFile` skipped only YAML's null, and Go resolves an empty address to the wildcard. `--listen ""` had the same effect.
- **Fix:** an empty YAML value, and an empty string flag, are unset, so the next source or the default applies.
- **Cost:** `--auth-token-file ""` no longer cancels the configuration file's value.
- **Test:** `TestEmptyValueIsUnset` in `internal/settings`.
- **Later:** A model tester found that this held only for string flags. Lists and durations now follow it too.
