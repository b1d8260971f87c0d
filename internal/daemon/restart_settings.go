package daemon

import (
	"fmt"
	"log/slog"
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

// FormatRestartSettings is that method of Options for a gateway.
func (o *GatewayOptions) FormatRestartSettings() map[string]string {
	values := o.Options.FormatRestartSettings()
	values["replicas"] = fmt.Sprint(o.Gateway.Replicas)
	values["max-drift"] = o.Gateway.MaxDrift.String()
	values["fault-file"] = o.Gateway.FaultFile
	return values
}

// reportRestartSettings logs the names of the settings whose next and running values differ, and returns them sorted.
func reportRestartSettings(logger *slog.Logger, next, running map[string]string) []string {
	maps.DeleteFunc(next, func(name, value string) bool { return running[name] == value })
	names := slices.Sorted(maps.Keys(next))
	if len(names) > 0 {
		logger.Warn("changed settings are not in use until a restart", "settings", names)
	}
	return names
}
