package main

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

// release is the first heading of CHANGELOG.md.
const release = "0.4.1"

// buildVersion describes this executable.
type buildVersion struct {
	Release string `json:"release"`
	// Version is Release with the commit, such as v0.4.1+0123456789ab.modified.
	Version string `json:"version"`
	// Commit is empty unless the build was in a git checkout.
	Commit     string `json:"commit,omitempty"`
	IsModified bool   `json:"modified"`
	GoVersion  string `json:"go_version"`
	Platform   string `json:"platform"`
}

func newVersionCommand() *cobra.Command {
	var session clientSession
	command := &cobra.Command{
		Use:   "version",
		Short: "Print the release and the commit of this executable",
		Args:  rejectArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			session.output = command.OutOrStdout()
			return printResult(&session, formatVersion, readVersion(), nil)
		},
	}
	addJSONFlag(command.Flags(), &session.isJSON)
	return command
}

func formatVersion(build buildVersion) string {
	return fmt.Sprintf("dutyd %s %s %s\n", build.Version, build.GoVersion, build.Platform)
}

func readVersion() buildVersion {
	build := buildVersion{
		Release: release, Version: "v" + release, GoVersion: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH,
	}
	settings := map[string]string{}
	if info, found := debug.ReadBuildInfo(); found {
		for _, setting := range info.Settings {
			settings[setting.Key] = setting.Value
		}
	}
	build.Commit = settings["vcs.revision"]
	build.IsModified = settings["vcs.modified"] == "true"
	if build.Commit != "" {
		build.Version += fmt.Sprintf("+%.12s", build.Commit)
	}
	if build.IsModified {
		build.Version += ".modified"
	}
	return build
}
