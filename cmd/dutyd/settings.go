package main

import (
	"cmp"
	"net"
	"os"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"bifrost.internal/dutyd/internal/settings"
)

const (
	authTokenFlag   = "auth-token-file"
	beaconNodesFlag = "beacon-nodes"
	configFlag      = "config"
	listenFlag      = "listen"
	urlFlag         = "url"

	defaultListenAddress = "127.0.0.1:3700"
)

func loadSources(command *cobra.Command) (*settings.Sources, error) {
	configPath := cmp.Or(command.Flag(configFlag).Value.String(), os.Getenv(settings.GetVariableName(configFlag)))
	return settings.LoadSources(listSettingKeys(command.Root()), configPath, os.Getenv)
}

// readBeaconNodes reads the setting again from the environment and the configuration file.
func readBeaconNodes(command *cobra.Command) (urls []string, err error) {
	sources, err := loadSources(command)
	if err != nil {
		return nil, err
	}
	var flags pflag.FlagSet
	flags.Var(settings.NewStringsValue(&urls), beaconNodesFlag, "")
	err = sources.SetFlags(&flags)
	return urls, err
}

// applySettings completes command's flags from the environment and the configuration file.
func applySettings(command *cobra.Command) error {
	sources, err := loadSources(command)
	if err != nil {
		return err
	}
	if err := sources.SetFlags(command.Flags()); err != nil {
		return err
	}
	// A client that shares the daemon's configuration must reach that daemon, not one on the default port.
	if url, address := command.Flag(urlFlag), sources.GetValue(listenFlag); url != nil && !url.Changed && address != "" {
		return url.Value.Set(deriveURL(address))
	}
	return nil
}

// listSettingKeys returns the flag names of all commands, because one configuration file serves all of them.
func listSettingKeys(root *cobra.Command) map[string]bool {
	keys := map[string]bool{}
	for _, command := range root.Commands() {
		command.LocalFlags().VisitAll(func(flag *pflag.Flag) { keys[flag.Name] = true })
	}
	delete(keys, "help")
	return keys
}

// deriveURL returns the URL at which this host reaches a daemon that listens on listenAddress.
func deriveURL(listenAddress string) string {
	if host, port, err := net.SplitHostPort(listenAddress); err == nil && (host == "" || net.ParseIP(host).IsUnspecified()) {
		return "http://127.0.0.1:" + port
	}
	return "http://" + listenAddress
}
