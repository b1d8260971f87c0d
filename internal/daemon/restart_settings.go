package daemon

import (
	"fmt"
	"maps"
	"slices"
)

// FormatRestartSettings returns the value of each setting that a reload does not apply, by its flag's name.
func (o *Options) FormatRestartSettings() map[string]string {
	config := &o.Scheduler
	return map[string]string{
		"listen":       o.ListenAddress,
		"log-format":   fmt.Sprint(o.LogJSON),
		"log-level":    o.LogLevel.String(),
		"network":      config.Network,
		"data-dir":     config.DataDir,
		"runtime-dir":  config.RuntimeDir,
		"retention":    config.Retention.String(),
		"commit-lead":  config.CommitLead.String(),
		"max-drift":    config.MaxDrift.String(),
		"time-sources": fmt.Sprint(config.TimeSources),
		"duty-offsets": fmt.Sprint(config.DutyOffsets),
		"fault-file":   config.FaultFile,

		// A reload replaces the certificate, but does not turn TLS on or off.
		"tls-cert-file": fmt.Sprint(o.TLSCertFile != ""),
		"tls-key-file":  fmt.Sprint(o.TLSKeyFile != ""),

		"validators-poll-interval": o.getPollInterval().String(),
		"access-poll-interval":     o.AccessPollInterval.String(),

		"beacon-api-listen": o.BeaconAPIAddress,
		"beacon-api-gate":   fmt.Sprint(o.HasBeaconAPIGate),
	}
}

// listRestartSettings returns the sorted names of the settings that differ from running and need a restart.
func (o *Options) listRestartSettings(running *Options) []string {
	next, current := o.FormatRestartSettings(), running.FormatRestartSettings()
	maps.DeleteFunc(next, func(name, value string) bool { return current[name] == value })
	return slices.Sorted(maps.Keys(next))
}
