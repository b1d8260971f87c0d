// Command dutysim simulates beacon nodes and operator clusters.
package main

import (
	"io"
	"os"

	"github.com/spf13/cobra"

	"bifrost.internal/dutyd/internal/display"
)

func main() {
	if newRootCommand(os.Stdout, os.Stderr).Execute() != nil {
		os.Exit(1)
	}
}

func newRootCommand(stdout, stderr io.Writer) *cobra.Command {
	root := &cobra.Command{Use: "dutysim", Short: "Simulate beacon nodes and operator clusters", SilenceUsage: true}
	root.AddCommand(newRunCommand(), newBeaconCommand(), newCheckCommand())
	root.SetOut(display.NewEscapingWriter(stdout))
	root.SetErr(display.NewEscapingWriter(stderr))
	return root
}
