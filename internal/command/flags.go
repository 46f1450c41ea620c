package command

import "github.com/spf13/cobra"

// newGroupCommand returns a command that only holds others. Cobra would take a
// mistyped subcommand of it for a request for help, and exit with 0.
func newGroupCommand(use, short string, subcommands ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{
		Use: use, Short: short, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(subcommands...)
	return cmd
}

// requiredFlag adds a text flag that must be given.
func requiredFlag(cmd *cobra.Command, value *string, name, usage string) {
	cmd.Flags().StringVar(value, name, "", usage+" (required)")
	cobra.CheckErr(cmd.MarkFlagRequired(name))
}

// dirFlag adds the required --dir, which shells complete with folders.
func dirFlag(cmd *cobra.Command, dir *string, usage string) {
	requiredFlag(cmd, dir, "dir", usage)
	cobra.CheckErr(cmd.MarkFlagDirname("dir"))
}
