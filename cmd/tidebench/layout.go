package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"tidewater/internal/local/cluster"
	"tidewater/internal/local/corpus"
	"tidewater/internal/storage/shelf/shelver"
	"tidewater/internal/testing/tidebench/hosts"
	"tidewater/internal/testing/tidebench/testbed"
)

type layOutOptions struct {
	dir, hosts string
	basePort   int
	diskGB     uint32
	spec       corpus.Spec
	hosts.Wanted
}

func newLayOutCommand() *cobra.Command {
	var o layOutOptions
	cmd := &cobra.Command{
		Use:   "lay-out --dir D --hosts FILE --records N",
		Short: "Make a cluster for a corpus, with its archives dealt evenly to machines in several sites",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return o.run(cmd) },
	}
	flags := cmd.Flags()
	flags.StringVar(&o.dir, "dir", "", "the new cluster's folder")
	flags.StringVar(&o.hosts, "hosts", "", "a file with a line for each machine: its name, site and cores, and then server or driver")
	flags.IntVar(&o.basePort, "base-port", cluster.DefaultBasePort, "the first port; each process takes two")
	flags.StringVar(&o.spec.Name, "corpus", corpus.Field, "field, standard or measured")
	flags.IntVar(&o.spec.Archives, "nodes", 1000, "members of the alliance")
	flags.Int64Var(&o.spec.Records, "records", 1_000_000, "in all archives together")
	flags.Uint64Var(&o.spec.Seed, "seed", 1, "of the corpus")
	flags.BoolVar(&o.Mirrors, "mirrors", false, "give each archive a mirror, in another site")
	flags.Int64Var(&o.ShelfRecords, "shelf-records", 0, "give larger archives shelves that each hold about this many records (default: no shelves)")
	flags.IntVar(&o.ShelfCopies, "shelf-copies", shelver.DefaultCopies, "how many shelves have each segment")
	flags.Uint32Var(&o.diskGB, "disk-gb", 0, "deal no machine more than fits in so much disk, at the peak of the load (default: no limit)")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("dir"), cmd.MarkFlagRequired("hosts")))
	return cmd
}

func (o *layOutOptions) run(cmd *cobra.Command) error {
	list, err := os.ReadFile(o.hosts)
	if err != nil {
		return err
	}
	servers, err := hosts.Parse(string(list))
	if err != nil {
		return fmt.Errorf("%s: %w", o.hosts, err)
	}
	c, err := corpus.New(o.spec)
	if err != nil {
		return err
	}
	for _, archive := range c.Members {
		o.Sizes = append(o.Sizes, archive.Size)
	}
	o.ShelfCopies, o.DiskBytes = cmp.Or(o.ShelfCopies, shelver.DefaultCopies), int64(o.diskGB)*1e9
	deal, err := o.To(servers)
	if err != nil {
		return err
	}
	_, err = cluster.Init(o.dir, cluster.Spec{
		Nodes: o.spec.Archives, Hosts: deal.Hosts, BasePort: o.basePort, Mirrors: o.Mirrors,
		Shelving: cluster.Shelving{Shelves: deal.Shelves, Copies: o.ShelfCopies},
	})
	if err != nil {
		return err
	}
	made, err := testbed.Open(o.dir)
	if err != nil {
		return err
	}
	for _, l := range deal.Loads {
		cmd.Printf("%s in %s: %d members, %d shelves, %d records, about %.1f GB, and up to %.1f in the load\n",
			l.Name, l.Site, l.Members, l.Shelves, l.Records, float64(l.Bytes)/1e9, float64(l.PeakBytes())/1e9)
	}
	return errors.Join(made.SetCorpus(c.Spec), os.WriteFile(filepath.Join(o.dir, "hosts"), list, 0o600))
}
