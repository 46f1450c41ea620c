package command

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/spf13/cobra"

	"tidewater/internal/client"
)

// usageError is a fault in the command line that shows only once the command runs.
type usageError struct{ error }

func (e usageError) Unwrap() error { return e.error }

func usagef(format string, args ...any) error { return usageError{fmt.Errorf(format, args...)} }

// misuse marks an error that only the command line can have caused. It returns nil for nil.
func misuse(err error) error {
	if err == nil {
		return nil
	}
	return usageError{err}
}

// checkCommonFlags refuses a path that is not one of this machine, an empty token, and a URL that can lead to no node.
func checkCommonFlags(cmd *cobra.Command) error {
	if err := checkPaths(cmd); err != nil {
		return err
	}
	for _, name := range []string{"token", "exec"} {
		if f := cmd.Flag(name); f != nil && f.Changed && f.Value.String() == "" {
			return fmt.Errorf("--%s is empty", name)
		}
	}
	if f := cmd.Flag("url"); f != nil && f.Value.String() != "" {
		return client.CheckURL(f.Value.String())
	}
	return nil
}

// searchError makes a usageError of a node's 400 to a search, all of which came from the command line.
func searchError(err error) error {
	if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Status == http.StatusBadRequest {
		return usageError{err}
	}
	return err
}
