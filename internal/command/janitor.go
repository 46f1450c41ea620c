package command

import (
	"github.com/spf13/cobra"

	"tidewater/internal/local/cluster"
)

func newJanitorCommand() *cobra.Command {
	return &cobra.Command{
		Use: cluster.JanitorCommand, Short: "Clean up after a temporary cluster", Hidden: true, Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return cluster.RunJanitor() },
	}
}
