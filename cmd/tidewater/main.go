// Command tidewater runs and uses a node of a federated search network.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// Exit codes.
const (
	exitFailure     = 1
	exitUsage       = 2
	exitPartial     = 3
	exitInterrupted = 130
)

const errorPrefix = "tidewater: "

const rootHelp = `Tidewater searches many independent archives at once, and says how much of
the alliance each answer covers. Try it with: tidewater demo

Exit codes: 0 done, 1 failed, 2 wrong usage, 3 partial answer, 130 interrupted.`

func newRootCommand() *cobra.Command {
	root := &cobra.Command{Use: "tidewater", Long: rootHelp, SilenceUsage: true, SilenceErrors: true}
	root.AddCommand(
		newSearchCommand(),
		newCountCommand(),
		newExplainCommand(),
		newStatusCommand(),
		newImportCommand(),
		newDeleteCommand(),
		newPurgeCommand(),
		newExportCommand(),
		newServeCommand(),
		newClusterCommand(),
		newNodeCommand(),
		newStewardCommand(),
		newMirrorCommand(),
		newBackupCommand(),
		newRestoreCommand(),
		newAcceptLossCommand(),
		newVouchCommand(),
		newDemoCommand(),
		newVersionCommand(),
		newJanitorCommand(),
	)
	return root
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once

	// An error from before this hook is about the command line.
	root, understood := newRootCommand(), false
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
		err := errors.Join(cmd.ValidateRequiredFlags(), cmd.ValidateFlagGroups())
		understood = err == nil
		return err
	}
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return
	}
	fmt.Fprintln(os.Stderr, errorPrefix+err.Error())
	if !understood {
		fmt.Fprintf(os.Stderr, "Run '%s --help' for usage.\n", cmd.CommandPath())
		os.Exit(exitUsage)
	}
	os.Exit(exitCode(err))
}

func exitCode(err error) int {
	switch {
	case errors.Is(err, context.Canceled):
		return exitInterrupted
	case errors.Is(err, errPartial):
		return exitPartial
	default:
		return exitFailure
	}
}
