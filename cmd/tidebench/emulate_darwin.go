package main

import (
	"errors"

	"github.com/spf13/cobra"
)

func (o *emulateOptions) run(*cobra.Command, []string) error {
	return errors.New("the emulator needs Linux's network namespaces; `tidebench simulate` runs anywhere")
}
