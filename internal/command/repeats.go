package command

import (
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// checkRepeats refuses a command line that gives two values to a flag which holds one. Only the last would count.
// An init only writes settings, so there a script may override its own defaults.
func checkRepeats(cmd *cobra.Command, args []string) (repeated error) {
	if cmd.Name() == "init" {
		return nil
	}
	flags, given := pflag.NewFlagSet(cmd.Name(), pflag.ContinueOnError), map[*pflag.Flag]string{}
	flags.AddFlagSet(cmd.Flags())
	err := flags.ParseAll(args, func(f *pflag.Flag, value string) error {
		_, addsUp := f.Value.(pflag.SliceValue)
		if earlier, ok := given[f]; ok && earlier != value && !addsUp {
			repeated = fmt.Errorf("--%s is given twice, with different values, and takes only one", f.Name)
		}
		given[f] = value
		return nil
	})
	if err != nil {
		return err
	}
	return repeated
}
