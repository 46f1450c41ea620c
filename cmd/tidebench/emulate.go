package main

import (
	"github.com/spf13/cobra"

	"tidewater/internal/local/corpus"
	"tidewater/internal/testing/links"
)

type emulateOptions struct {
	common
	worldFlags
	spec           corpus.Spec
	program, first string
	mirrors        bool
}

func newEmulateCommand() *cobra.Command {
	var o emulateOptions
	cmd := &cobra.Command{
		Use:   "emulate --dir D --program TIDEWATER -- COMMAND...",
		Short: "Run a cluster behind emulated Internet links, for as long as a command takes (Linux, as root)",
		Long: `Run a cluster behind emulated Internet links, for as long as a command takes (Linux, as root).

It lays out the cluster if D is new, and starts each node and mirror in a network namespace of its own. It then runs
--first while the links have only their distance and NAT, and COMMAND with all else too. Both are clients that
reach every node at once. At the end it says what the links carried during COMMAND, and stops the cluster.

D/machines.json describes each machine. To start a node again that COMMAND has killed, give its namespace
from there to nsenter --net. The corpus's flags only say which archives are the largest, and so get the best lines.

` + links.Usage,
		Example: "  tidebench emulate --dir net --program bin/tidewater --nodes 50 --links thin,cut=8 \\\n" +
			"    --first 'bin/tidewater cluster up --dir net && tidebench load --dir net' -- tidebench run --dir net --rate 20",
		Args: cobra.MinimumNArgs(1),
		RunE: o.run,
	}
	o.common.register(cmd)
	o.worldFlags.register(cmd)
	flags := cmd.Flags()
	flags.StringVar(&o.program, "program", "", "the tidewater program, of any release")
	flags.StringVar(&o.first, "first", "", "a shell command that prepares the cluster")
	flags.IntVar(&o.spec.Archives, "nodes", 9, "of a new cluster")
	flags.BoolVar(&o.mirrors, "mirrors", false, "give each node of a new cluster a mirror")
	flags.StringVar(&o.spec.Name, "corpus", corpus.Field, "as for load")
	flags.Int64Var(&o.spec.Records, "records", 1_000_000, "as for load")
	flags.Uint64Var(&o.spec.Seed, "seed", 1, "as for load")
	cobra.CheckErr(cmd.MarkFlagRequired("program"))
	return cmd
}
