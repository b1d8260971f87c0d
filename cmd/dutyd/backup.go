package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"bifrost.internal/dutyd/internal/display"
	"bifrost.internal/dutyd/internal/store"
	"bifrost.internal/dutyd/internal/store/vfs"
)

func newBackupCommand() *cobra.Command {
	var dataDir, outputDir string
	command := &cobra.Command{
		Use:   "backup",
		Short: "Copy the store of a running or stopped node",
		Long: `Copy the store of a running or stopped node, with every record that was saved before the command started.
If the store is corrupt, the command keeps the copy, names each corrupt file and exits with status 1.

To restore it, stop the node and replace the content of its data directory with the copy.
The node's user must own the restored files.`,
		Example: "  dutyd backup --data-dir /var/lib/dutyd --output-dir /srv/backup/dutyd-monday",
		Args:    rejectArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			if outputDir == "" {
				return errors.New("--output-dir is required: name an empty or missing directory")
			}
			if err := store.Backup(vfs.OS{}, dataDir, outputDir); err != nil {
				return err
			}
			_, err := fmt.Fprintln(display.NewEscapingWriter(command.OutOrStdout()), "copied the store to", outputDir)
			return err
		},
	}
	addDataDirFlag(command.Flags(), &dataDir)
	command.Flags().StringVar(&outputDir, "output-dir", "", "empty or missing `DIR` that receives the copy")
	return command
}
