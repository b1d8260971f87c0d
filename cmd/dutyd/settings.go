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
	tlsCertFlag     = "tls-cert-file"
	urlFlag         = "url"

	defaultListenAddress = "127.0.0.1:3700"
)

func loadSources(command *cobra.Command) (*settings.Sources, error) {
	configPath := cmp.Or(command.Flag(configFlag).Value.String(), os.Getenv(settings.GetVariableName(configFlag)))
	return settings.LoadSources(listSettingKeys(command.Root()), configPath, os.Getenv)
}

// newSettingsReader returns a function that reads the environment and the configuration file again. addFlags binds the
// command's flags to a T, which copyCommandLine then sets to the values of the command line and the defaults.
func newSettingsReader[T any](
	command *cobra.Command, addFlags func(*pflag.FlagSet, *T), copyCommandLine func(*T),
) func() (*T, error) {
	isSet := map[string]bool{}
	// An empty string is copied with the command line, so SetFlags resets it again.
	command.Flags().Visit(func(flag *pflag.Flag) {
		isSet[flag.Name] = flag.Value.Type() == "string" || !settings.IsEmpty(flag)
	})
	return func() (*T, error) {
		sources, err := loadSources(command)
		if err != nil {
			return nil, err
		}
		var options T
		var flags pflag.FlagSet
		addFlags(&flags, &options)
		copyCommandLine(&options)
		flags.VisitAll(func(flag *pflag.Flag) { flag.Changed = isSet[flag.Name] })
		return &options, sources.SetFlags(&flags)
	}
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
	if url := command.Flag(urlFlag); url != nil && !url.Changed {
		address := cmp.Or(sources.GetValue(listenFlag), defaultListenAddress)
		return url.Value.Set(deriveURL(address, sources.GetValue(tlsCertFlag) != ""))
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
func deriveURL(listenAddress string, hasTLS bool) string {
	scheme := "http://"
	if hasTLS {
		scheme = "https://"
	}
	host, port, err := net.SplitHostPort(listenAddress)
	if err == nil && (host == "" || net.ParseIP(host).IsUnspecified()) {
		return scheme + "127.0.0.1:" + port
	}
	return scheme + listenAddress
}
