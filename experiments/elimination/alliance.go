package main

import (
	"crypto/ed25519"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/kit/corpus"
	"tidewater/internal/kit/mix"
	"tidewater/internal/kit/oracle"
	"tidewater/internal/manifest"
	"tidewater/internal/roster"
	"tidewater/internal/wire"
)

// member is what an archive has told the others.
type member struct {
	Head, Parts []byte
	Layers      [][]byte
}

// saved returns what is in a file, which it first builds if it is missing.
func saved[T any](file string, build func() T) (v T) {
	if _, err := os.Stat(file); err != nil {
		f := must(os.Create(file + ".part"))
		check(errors.Join(gob.NewEncoder(f).Encode(build()), f.Close(), os.Rename(file+".part", file)))
	}
	f := must(os.Open(file))
	check(errors.Join(gob.NewDecoder(f).Decode(&v), f.Close()))
	return v
}

func publish(c *corpus.Corpus, writes [][]timedWrite, writing time.Duration) []member {
	members, nodes := make([]member, c.Archives), make([]*node, c.Archives)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range nodes {
		group.Go(func() error {
			n := load(c, i, writes[i], writing)
			m := member{Head: n.manifest.Bytes(), Parts: must(n.manifest.AppendDelta(nil, manifest.AppendHave(nil, nil)))}
			for _, ref := range n.manifest.Layers() {
				m.Layers = append(m.Layers, n.Layer(wire.NodeID(i), ref.Root).AppendChunk(nil, 0, ref.Size()))
			}
			n.store, n.Publisher = store{}, nil
			nodes[i], members[i] = n, m
			return nil
		})
	}
	_ = group.Wait() // no task returns an error
	reportBytes(nodes, writing)
	return members
}

// newest returns, by trial and archive, the times of its newest matches: a page and one more.
func newest(c *corpus.Corpus, writes [][]timedWrite, trials []trial) [][][]int64 {
	var changes []oracle.Change
	for _, own := range writes {
		for _, w := range own {
			for _, v := range w.Versions {
				changes = append(changes, oracle.Change{Version: v, Delete: w.Delete, Sent: int64(w.at), Acked: int64(w.at)})
			}
		}
	}
	var queries []*mix.Query
	for _, t := range trials {
		queries = append(queries, t.drawn)
	}
	var names []string
	for i := range c.Archives {
		names = append(names, fmt.Sprint(i))
	}
	times, locks := make([][][]int64, len(trials)), make([]sync.Mutex, c.Archives)
	for i := range times {
		times[i] = make([][]int64, c.Archives)
	}
	oracle.New(c, names, -1, changes).Matches(queries, func(trial int, r *corpus.Record) {
		locks[r.Archive].Lock()
		defer locks[r.Archive].Unlock()
		if list := times[trial][r.Archive]; len(list) <= mix.Limit || r.Start > list[0] {
			at, _ := slices.BinarySearch(list, r.Start)
			list = slices.Insert(list, at, r.Start)
			times[trial][r.Archive] = slices.Delete(list, 0, len(list)/(mix.Limit+2))
		}
	})
	return times
}

// alliance is every member's manifest and layers.
type alliance struct {
	manifests []*manifest.Manifest
	layers    shelves
	newest    [][][]int64
}

func openAlliance(members []member, newest [][][]int64) *alliance {
	a := &alliance{newest: newest}
	for _, m := range members {
		whole := must(manifest.Assemble(must(manifest.Verify(m.Head, key.Public().(ed25519.PublicKey), roster.Digest{})), nil, m.Parts))
		var layers []shelved
		for i, ref := range whole.Layers() {
			layers = append(layers, shelved{ref, must(manifest.OpenLayer(ref, m.Layers[i], nil))})
		}
		a.manifests, a.layers = append(a.manifests, whole), append(a.layers, layers)
	}
	return a
}

// shelves are layers by owner.
type shelves [][]shelved

type shelved struct {
	ref   manifest.LayerRef
	layer *manifest.Layer
}

func (s shelves) Layer(owner wire.NodeID, root manifest.Digest) *manifest.Layer {
	for i := range s[owner] {
		if l := &s[owner][i]; l.ref.Root == root {
			return l.layer
		}
	}
	return nil
}
