package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/spf13/pflag"

	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

func TestFlagReferenceMatchesTheRunCommand(t *testing.T) {
	checkFlagReference(t, "run", "../../docs/configuration.md")
}

func TestFlagReferenceMatchesTheGatewayCommand(t *testing.T) {
	checkFlagReference(t, "gateway", "../../docs/replicas.md")
}

func checkFlagReference(t *testing.T, commandName, path string) {
	command, _, err := newRootCommand().Find([]string{commandName})
	require.NoError(t, err)
	var reference strings.Builder
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		valueName, usage := pflag.UnquoteUsage(flag)
		if flag.DefValue != "" {
			usage += fmt.Sprintf(" (default `%s`)", flag.DefValue)
		}
		fmt.Fprintf(&reference, "- `--%s`: %s\n", strings.TrimSpace(flag.Name+" "+valueName), usage)
	})
	harness.CheckGeneratedSection(t, path, reference.String())
}
