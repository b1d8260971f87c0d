# The shipped configuration made proposals early under systemd-timesyncd

- **Found by** a model's runs beside real time daemons.
- **Symptom:** 73 of 86 proposals preceded their slot, by up to 32 ms.
- **Cause:** timesyncd writes zero for both errors, which the `kernel` source took for a bound. `deploy/` enabled that source.
- **Fix:** The source is unavailable if `esterror` is zero under the kernel's PLL, or has never been set. `deploy/` enables no source, because chrony too can follow a server that is ahead. This was tested on constructed `adjtimex` results.
- **Cost:** With the shipped configuration, and always under timesyncd, a proposal waits 500 ms.
- **Test:** `TestTimexGivesTheKernelState`, `TestShippedConfigurationEnablesNoTimeSource`.
