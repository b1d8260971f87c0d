# A lower uptime under one boot ID hid a downtime

- **Found by** a model tester, by reading. It was not run in a real namespace.
- **Symptom:** A start in a time namespace with a lower uptime computes a negative downtime, so it has no fence, and an earlier fence's takeover delay is in the future.
- **Cause:** The marker, the fences and the clock record store uptimes, which a time namespace shifts under the same boot ID.
- **Fix:** Offsets other than zero in `/proc/self/timens_offsets` are part of the boot ID.
- **Cost:** A start with other offsets is fenced like a reboot, and so is one upgrade inside such a namespace.
- **Test:** `TestTimeNamespaceWithAnotherUptimeIsAnotherBoot` in `internal/store/vfs`, which covers the ID only.
