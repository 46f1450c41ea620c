package main

import (
	"github.com/spf13/cobra"

	"tidewater/internal/local/corpus"
	"tidewater/internal/testing/links"
	"tidewater/internal/testing/tidebench/abridged"
)

// worldFlags choose the links. With the same ones and the same corpus, simulate and emulate have the same world.
type worldFlags struct {
	links string
	seed  uint64
}

func (f *worldFlags) register(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.links, "links", "profile", "the kind of links, and any changes, as above")
	cmd.Flags().Uint64Var(&f.seed, "world", 1, "the seed that places the machines")
}

func (f *worldFlags) world(c *corpus.Corpus) (*links.World, error) {
	profile, err := links.Parse(f.links)
	if err != nil {
		return nil, err
	}
	return profile.World(f.seed, abridged.BySize(c)), nil
}
