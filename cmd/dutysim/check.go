package main

import (
	"cmp"
	"fmt"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"bifrost.internal/dutyd/internal/sim/checker"
	"bifrost.internal/dutyd/internal/sim/report"
)

func newCheckCommand() *cobra.Command {
	var outputDirectory string
	command := &cobra.Command{
		Use:   "check DIR...",
		Short: "Check recorded histories against the five promises",
		Long: "Check merges the history files under each DIR, which must belong to one run, and judges them against P1 to P5.\n" +
			"It writes report.json and report.html, and exits non-zero on a violation.",
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, directories []string) error {
			return checkHistories(command.OutOrStdout(), directories, cmp.Or(outputDirectory, directories[0]))
		},
	}
	command.Flags().StringVar(&outputDirectory, "output-dir", "",
		"directory for report.json and report.html (default: the first DIR)")
	return command
}

// checkHistories writes both reports, prints the summary, and returns an error if the run has a violation.
func checkHistories(output io.Writer, directories []string, outputDirectory string) error {
	result, err := checker.CheckFiles(directories...)
	if err != nil {
		return err
	}
	if err := result.WriteFiles(outputDirectory); err != nil {
		return fmt.Errorf("write report: %w", err)
	}
	fmt.Fprintf(output, "%sreport: %s\n", result.FormatSummary(), filepath.Join(outputDirectory, report.HTMLFileName))
	if result.ViolationCount > 0 {
		return fmt.Errorf("violation count is %d, expected 0", result.ViolationCount)
	}
	return nil
}
