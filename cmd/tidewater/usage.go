package main

import (
	"errors"
	"fmt"
	"net/http"

	"tidewater/internal/node/client"
)

// usageError is a fault in the command line that shows only once the command runs.
type usageError struct{ error }

func (e usageError) Unwrap() error { return e.error }

func usagef(format string, args ...any) error { return usageError{fmt.Errorf(format, args...)} }

// searchError makes a usageError of a node's 400 to a search, all of which came from the command line.
func searchError(err error) error {
	if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Status == http.StatusBadRequest {
		return usageError{err}
	}
	return err
}
