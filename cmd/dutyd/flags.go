package main

import (
	"encoding"
	"time"

	"github.com/spf13/pflag"

	"bifrost.internal/dutyd/internal/settings"
	"bifrost.internal/dutyd/scheduler"
)

func addStoreFlags(flags *pflag.FlagSet, config *scheduler.Config) {
	addDataDirFlag(flags, &config.DataDir)
	flags.StringVar(&config.RuntimeDir, "runtime-dir", "",
		"`DIR` of the rollback marker; if unset, $RUNTIME_DIRECTORY or a per-user temporary directory")
}

func addDataDirFlag(flags *pflag.FlagSet, dataDir *string) {
	flags.StringVar(dataDir, "data-dir", scheduler.DefaultDataDir, "`DIR` of the durable records")
}

func addAuthTokenFlag(flags *pflag.FlagSet, path *string) {
	flags.StringVar(path, authTokenFlag, "", "`FILE` that holds the bearer token of the HTTP API")
}

func addMaxDriftFlag(flags *pflag.FlagSet, maxDrift *time.Duration) {
	flags.Var(settings.NewDurationValue(maxDrift, scheduler.DefaultMaxDrift), "max-drift",
		"`DURATION` that bounds the error of this host's wall clock")
}

func addFaultFileFlag(flags *pflag.FlagSet, path *string) {
	flags.StringVar(path, "fault-file", "", "JSON `FILE` of clock and disk faults to inject; for tests only")
}

func addJSONFlag(flags *pflag.FlagSet, isJSON *bool) {
	flags.BoolVar(isJSON, "json", false, "print JSON")
}

func addClusterFlag(flags *pflag.FlagSet, cluster *string) {
	flags.StringVar(cluster, "cluster", "", "only the cluster with this `ID`")
}

// parseText returns the T that UnmarshalText decodes from text.
func parseText[T any, Pointer interface {
	*T
	encoding.TextUnmarshaler
}](text string) (value T, err error) {
	err = Pointer(&value).UnmarshalText([]byte(text))
	return value, err
}

// addClustersFlag takes one ID from each occurrence, because an ID can contain a comma.
func addClustersFlag(flags *pflag.FlagSet, clusterIDs *[]string) {
	flags.Var(settings.NewRepeatedValue(clusterIDs), "cluster",
		"only the cluster with this `ID`; repeat the flag for several")
}
