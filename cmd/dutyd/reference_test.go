package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/pflag"

	"bifrost.internal/dutyd/test/harness"
)

func TestFlagReferenceMatchesTheCommands(t *testing.T) {
	type flagRow struct{ syntax, defaultValue, usage string }
	commandsByFlag := map[flagRow][]string{}
	for _, command := range newRootCommand().Commands() {
		command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
			valueName, usage := pflag.UnquoteUsage(flag)
			row := flagRow{syntax: strings.TrimSpace("--" + flag.Name + " " + valueName), usage: usage}
			if flag.DefValue != "" {
				row.defaultValue = "`" + flag.DefValue + "`"
			}
			commandsByFlag[row] = append(commandsByFlag[row], command.Name())
		})
	}
	var lines []string
	for row, commands := range commandsByFlag {
		lines = append(lines, fmt.Sprintf("| `%s` | %s | %s | %s |\n", row.syntax, strings.Join(commands, ", "), row.defaultValue, row.usage))
	}
	slices.Sort(lines)
	harness.CheckGeneratedSection(t, "../../docs/configuration.md", "| Flag | Commands | Default | Meaning |\n|-|-|-|-|\n"+strings.Join(lines, ""))
}
