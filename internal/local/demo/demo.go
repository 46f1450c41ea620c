// Package demo runs a small alliance of made-up archives on this machine.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/schollz/progressbar/v3"

	"tidewater/internal/client"
	"tidewater/internal/local/cluster"
	"tidewater/internal/local/corpus"
	"tidewater/internal/node/config"
)

const (
	seed       = 1
	placesFile = "places.geojson"
	patience   = 90 * time.Second
)

// Start runs and loads a temporary cluster. Its first node takes the default
// port if that is free, so that the other commands need no --url. binary is the
// tidewater program.
func Start(ctx context.Context, binary string, nodes int, records int64, progress io.Writer) (*cluster.Temporary, error) {
	archives, err := corpus.New(corpus.Spec{Seed: seed, Archives: nodes, Records: records})
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(progress, "Starting %d nodes, each a process with an archive of its own.\n", nodes)
	c, err := cluster.NewTemporary(binary, cluster.Spec{
		Nodes: nodes, BasePort: config.DefaultPort,
		Adjust: func(_ int, s *config.Settings) { s.Places = filepath.Join("..", placesFile) },
	})
	if err != nil {
		return nil, err
	}
	if err := populate(ctx, c, archives, progress); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func populate(ctx context.Context, c *cluster.Temporary, archives *corpus.Corpus, progress io.Writer) error {
	if err := os.WriteFile(filepath.Join(c.Dir, placesFile), corpus.PlacesJSON(), 0o600); err != nil {
		return err
	}
	if err := c.Up(ctx, c.Launcher, c.Nodes, patience); err != nil {
		return err
	}
	bar := progressbar.NewOptions64(archives.Records,
		progressbar.OptionSetWriter(progress), progressbar.OptionSetDescription("Loading made-up records"),
		progressbar.OptionShowCount(), progressbar.OptionThrottle(100*time.Millisecond),
		progressbar.OptionOnCompletion(func() { fmt.Fprintln(progress) }))
	return load(ctx, c.Nodes, archives, func(n int) { _ = bar.Add(n) })
}

// AwaitSpread waits until the first node's count of matches for a search is the
// sum of every node's count of its own. Until the summaries of the load have
// reached it, it may rule out an archive that has a match.
func AwaitSpread(ctx context.Context, nodes []cluster.Node, search client.Search) error {
	var want int64
	for _, n := range nodes {
		own := search
		own.Collections = []string{n.Archive}
		matched, err := count(ctx, n, own)
		if err != nil {
			return err
		}
		want += matched
	}
	for deadline := time.Now().Add(patience); ; time.Sleep(100 * time.Millisecond) {
		got, err := count(ctx, nodes[0], search)
		if err != nil || got == want {
			return err
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("%s finds %d of the %d matches that the archives hold", nodes[0].Archive, got, want)
		}
	}
}

func count(ctx context.Context, n cluster.Node, search client.Search) (int64, error) {
	search.Count, search.Limit, search.DeadlineMS = true, 1, 10_000
	page, err := client.Client{URL: n.URL}.Search(ctx, search)
	if err != nil {
		return 0, err
	}
	if page.Matched == nil {
		return 0, fmt.Errorf("%s refused a search: %s", n.Archive, page.Refusal)
	}
	return *page.Matched, nil
}
