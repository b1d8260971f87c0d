// Command dutyd runs the duty scheduler of one operator node, and inspects a running or stopped one.
package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"bifrost.internal/dutyd/internal/daemon"
	"bifrost.internal/dutyd/internal/display"
	"bifrost.internal/dutyd/internal/settings"
)

func main() {
	root := newRootCommand()
	command, _, _ := root.Find(os.Args[1:]) // Execute reports an unknown command.
	err := cmp.Or(settings.CheckFlagValues(command.Flags(), os.Args),
		settings.CheckFlagValues(root.PersistentFlags(), os.Args))
	if err == nil {
		err = root.Execute()
	}
	if err != nil {
		fmt.Fprintln(display.NewEscapingWriter(os.Stderr), "dutyd:", settings.RedactURLs(err.Error()))
		os.Exit(daemon.GetExitStatus(err))
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use: "dutyd",
		Long: `dutyd schedules the duties of an operator's Ethereum validators.

A flag such as --data-dir is also the variable DUTYD_DATA_DIR and the key data-dir
of the YAML file in --config, in that order of precedence.`,
		Example: `  dutyd init
  dutyd run --beacon-nodes http://127.0.0.1:5052 --validators validators.txt
  dutyd watch`,
		Version:           readVersion().Version,
		SilenceErrors:     true,
		SilenceUsage:      true,
		PersistentPreRunE: func(command *cobra.Command, _ []string) error { return applySettings(command) },
	}
	root.PersistentFlags().String(configFlag, "", "YAML `FILE` whose keys are flag names; one file serves all commands")
	root.SetFlagErrorFunc(wrapFlagError)
	root.AddCommand(newInitCommand(), newAwaitInitCommand(), newRunCommand(), newGatewayCommand(),
		newRecordsCommand(), newBackupCommand(), newVersionCommand(),
		newStatusCommand(), newQueryCommand(), newDutiesCommand(), newValidatorsCommand(), newQuorumCommand(),
		newExplainCommand(), newMaintenanceCommand(), newWatchCommand(), newReloadCommand(), newHandoverCommand())
	return root
}

// wrapFlagError adds a pointer to --help. It also replaces pflag's error for "-name=value", which quotes the value and
// so can quote credentials.
func wrapFlagError(command *cobra.Command, err error) error {
	unknown, isUnknown := errors.AsType[*pflag.NotExistError](err)
	if isUnknown && unknown.GetSpecifiedShortnames() != "" {
		err = fmt.Errorf("unknown flag -%s: a flag name follows two dashes", unknown.GetSpecifiedName())
	} else if _, isInvalid := errors.AsType[*pflag.InvalidSyntaxError](err); isInvalid {
		err = errors.New("invalid flag syntax: a flag name follows two dashes")
	}
	return fmt.Errorf("%w (see %s --help)", err, command.CommandPath())
}

// rejectArguments is cobra.NoArgs without quoting the argument, which can be a URL with credentials.
func rejectArguments(command *cobra.Command, arguments []string) error {
	if len(arguments) > 0 {
		return fmt.Errorf("%s takes only flags, but has %d other arguments; separate a list's elements with commas",
			command.Name(), len(arguments))
	}
	return nil
}
