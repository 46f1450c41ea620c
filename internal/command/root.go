// Package command is the commands of the tidewater program. Its tests are the end-to-end ones.
package command

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"

	"github.com/spf13/cobra"
	"golang.org/x/term"
)

// Exit codes.
const (
	exitFailure     = 1
	exitUsage       = 2
	exitPartial     = 3
	exitQueued      = 4
	exitInterrupted = 130
)

const errorPrefix = "tidewater: "

const rootHelp = `Tidewater searches many independent archives at once, and says how much of
the alliance each answer covers. Try it with: tidewater demo

Exit codes: 0 done, 1 failed, 2 wrong usage, 3 partial answer, 4 queued and not
yet saved, 130 interrupted.`

func newRootCommand() *cobra.Command {
	root := &cobra.Command{Use: "tidewater", Long: rootHelp, SilenceUsage: true, SilenceErrors: true}
	root.AddCommand(
		newSearchCommand(), newSuggestCommand(),
		newCountCommand(),
		newWatchCommand(),
		newExplainCommand(),
		newStatusCommand(),
		newImportCommand(),
		newDeleteCommand(),
		newPublishCommand(),
		newForwardCommand(),
		newPurgeCommand(),
		newExportCommand(),
		newServeCommand(),
		newClusterCommand(),
		newJoinCommand(),
		newNodeCommand(),
		newStewardCommand(),
		newMirrorCommand(),
		newShelfCommand(),
		newBackupCommand(),
		newRestoreCommand(),
		newAcceptLossCommand(),
		newVouchCommand(),
		newDemoCommand(),
		newVersionCommand(),
		newJanitorCommand(),
		newWardenCommand(),
	)
	return root
}

// Main runs the command on the command line, and ends the process.
func Main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once

	useWarden()
	os.Exit(Run(ctx, os.Args[1:], os.Stdout, os.Stderr))
}

// Run runs one command, and returns its exit code.
func Run(ctx context.Context, args []string, stdout *os.File, stderr io.Writer) int {
	// An error from before this hook is about the command line, and so is a usageError.
	root, understood := newRootCommand(), false
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
		err := errors.Join(cmd.ValidateRequiredFlags(), cmd.ValidateFlagGroups(), checkRepeats(cmd, args), checkCommonFlags(cmd))
		if understood = err == nil; !understood {
			return err
		}
		return refuseRootFor(cmd)
	}
	out := &watchedOutput{file: stdout}
	root.SetArgs(args)
	root.SetOut(out)
	root.SetErr(stderr)
	cmd, err := root.ExecuteContextC(ctx)
	if failed := out.failure.Load(); failed != nil && (err == nil || errors.Is(err, errPartial)) {
		err = *failed
	}
	if err == nil {
		return 0
	}
	fmt.Fprintln(stderr, errorPrefix+err.Error())
	if _, misused := errors.AsType[usageError](err); misused || !understood {
		fmt.Fprintf(stderr, "Run '%s --help' for usage.\n", cmd.CommandPath())
		return exitUsage
	}
	return exitCode(err)
}

func exitCode(err error) int {
	switch _, queued := err.(queuedError); { //nolint:errorlint // any other error beside it chooses the code
	case queued:
		return exitQueued
	case errors.Is(err, context.Canceled):
		return exitInterrupted
	case errors.Is(err, errPartial):
		return exitPartial
	default:
		return exitFailure
	}
}

// watchedOutput remembers the first failure to write, so that no command succeeds whose output was lost, as on a full disk.
type watchedOutput struct {
	file    *os.File
	failure atomic.Pointer[error]
}

func (w *watchedOutput) Write(b []byte) (int, error) {
	n, err := w.file.Write(b)
	if err != nil {
		w.failure.CompareAndSwap(nil, &err)
	}
	return n, err
}

func isTerminal(w io.Writer) bool {
	if watched, ok := w.(*watchedOutput); ok {
		w = watched.file
	}
	file, ok := w.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}
