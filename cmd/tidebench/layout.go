package main

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"tidewater/internal/local/cluster"
	"tidewater/internal/local/corpus"
	"tidewater/internal/storage/shelf/shelver"
	"tidewater/internal/testing/tidebench/hosts"
)

// dealing holds the flags of the commands that deal an alliance to machines.
type dealing struct {
	list   string
	diskGB []float64
	hosts.Alliance
}

func (o *dealing) register(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&o.list, "hosts", "", "a file with a line for each machine: its name, site and cores, and then server or driver")
	flags.IntVar(&o.BasePort, "base-port", cluster.DefaultBasePort, "the first port; each process takes two")
	flags.StringVar(&o.Corpus.Name, "corpus", corpus.Field, "field, standard or measured")
	flags.IntVar(&o.Corpus.Archives, "nodes", 1000, "members of the alliance")
	flags.Int64Var(&o.Corpus.Records, "records", 1_000_000, "in all archives together")
	flags.Int64Var(&o.Corpus.First, "first", 0, "give the first archive so many of them, to try one large archive among small ones")
	flags.Uint64Var(&o.Corpus.Seed, "seed", 1, "of the corpus")
	flags.BoolVar(&o.Mirrors, "mirrors", false, "give each archive a mirror, in another site")
	flags.Int64Var(&o.ShelfRecords, "shelf-records", 0, "give larger archives shelves that each hold about this many records (default: no shelves)")
	flags.IntVar(&o.ShelfCopies, "shelf-copies", shelver.DefaultCopies, "how many shelves have each segment")
	flags.BoolVar(&o.BusyPlanners, "busy-planners", false, "send most of each site's searches to a few of its nodes, and give those the room")
	flags.IntVar(&o.Spares, "spares", 0, "leave so many of the worst servers out, or fewer if the others have no room")
	flags.Float64SliceVar(&o.diskGB, "disk-gb", nil, "deal no machine more than fits on disks of these sizes, at the peak of the load (default: no limit)")
	cobra.CheckErr(cmd.MarkFlagRequired("hosts"))
}

func (o *dealing) readHosts() ([]hosts.Host, error) {
	if o.ShelfCopies < 1 || o.Spares < 0 || len(o.diskGB) > 0 && !(slices.Min(o.diskGB) > 0) {
		return nil, errors.New("--shelf-copies must be at least 1, --spares at least 0, and --disk-gb above 0")
	}
	list, err := os.ReadFile(o.list)
	if err != nil {
		return nil, err
	}
	all, err := hosts.Parse(string(list))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", o.list, err)
	}
	for i := range all {
		for _, gb := range o.diskGB {
			all[i].Disks = append(all[i].Disks, int64(gb*1e9))
		}
	}
	return all, nil
}

func newLayOutCommand() *cobra.Command {
	var o dealing
	var dir string
	cmd := &cobra.Command{
		Use:   "lay-out --hosts FILE --records N",
		Short: "Deal a corpus to machines in several sites, and say what each would need",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			all, err := o.readHosts()
			if err != nil {
				return err
			}
			deal, err := o.Deal(all)
			if err != nil {
				return err
			}
			for _, l := range deal.Loads {
				fmt.Fprintln(cmd.OutOrStdout(), l)
			}
			if fmt.Fprint(cmd.OutOrStdout(), deal); dir == "" {
				return nil
			}
			_, err = o.Write(dir, deal)
			return err
		},
	}
	o.register(cmd)
	cmd.Flags().StringVar(&dir, "dir", "", "also make the cluster, in this folder")
	return cmd
}
