// Command dutysim simulates beacon nodes and operator clusters.
package main

import (
	"os"

	"github.com/spf13/cobra"
)

func main() {
	root := &cobra.Command{Use: "dutysim", Short: "Simulate beacon nodes and operator clusters", SilenceUsage: true}
	root.AddCommand(newRunCommand(), newBeaconCommand(), newCheckCommand())
	if root.Execute() != nil {
		os.Exit(1)
	}
}
