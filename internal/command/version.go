package command

import (
	"fmt"
	"runtime"

	"tidewater/internal/node"

	"github.com/spf13/cobra"
)

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use: "version", Short: "Print the version of this program", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			_, err := fmt.Fprintf(cmd.OutOrStdout(), "tidewater %s %s %s/%s\n", node.Release(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
			return err
		},
	}
}
