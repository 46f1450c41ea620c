package sim

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/search/coverage"
	"tidewater/internal/storage/store"
)

func TestAFollowerAsksOnlyTheArchivesThatCouldConcernIt(t *testing.T) {
	w, k, serial := startedWorld(7, false), newCopyKeeper(Ask("heron", nil, 0)), 0
	reader, owner, other := w.Nodes[0], w.Nodes[1], w.Nodes[2]
	// Every archive replaces a record and deletes one, beside the given write.
	step := func(what string, asked, held int, ops ...store.Op) {
		t.Helper()
		serial++
		for _, n := range w.Nodes {
			if n.Running() {
				n.Write(Put("log", "survey", nil, serial), Put(fmt.Sprint("r", serial), "survey", nil, serial), store.Op{Kind: store.Delete, ID: fmt.Sprint("r", serial-1), MayBeAbsent: true})
			}
		}
		if len(ops) > 0 {
			owner.Write(ops...)
		}
		w.Advance(5 * time.Second)
		k.poll(reader, 100)
		w.Advance(time.Second)
		if c := k.open.Coverage; asked > 0 && c.Asked != asked || c.Status != coverage.Complete || len(k.copies[owner.Archive]) != held || w.Err() != nil {
			t.Fatalf("%s: %v, %v", what, k.open, w.Err())
		}
	}
	for _, n := range w.Nodes {
		for i := range 40 { // so that a delete does not narrow a manifest at once
			n.Write(Put(fmt.Sprint("old", i), "survey", nil, 0))
		}
	}
	step("from the start", 1, 0)
	step("no match", 1, 0)
	step("a match", 2, 1, Put("a", "heron", nil, 1))
	step("it leaves the filter", 2, 0, Put("a", "tern", nil, 1))
	other.Kill()
	w.Advance(time.Minute)
	step("an archive is down", 0, 0) // the others have meanwhile rebuilt their summaries
}

func TestAFollowerHearsOfADeleteThatHasNarrowedAManifest(t *testing.T) {
	for name, narrow := range map[string]func(*World, *Node){
		"a restart": func(_ *World, n *Node) {
			n.Stop()
			n.Start()
		},
		"growth": func(_ *World, n *Node) {
			var ops []store.Op
			for i := range 200 {
				ops = append(ops, Put(fmt.Sprint("r", i), "survey", &[2]float64{10, 10}, i))
			}
			n.Write(ops...)
		},
	} {
		w, k := startedWorld(4, false), newCopyKeeper(Ask("", &[2]float64{50, 50}, 1))
		reader, owner := w.Nodes[0], w.Nodes[1]
		owner.Write(Put("a", "heron", &[2]float64{50, 50}, 1))
		w.Advance(5 * time.Second)
		w.checkCopies([]*copyKeeper{k})
		owner.Write(store.Op{Kind: store.Delete, ID: "a"})
		w.Advance(time.Second)
		narrow(w, owner)
		w.Advance(time.Minute)
		found := reader.Search(k.request, nil)
		if w.Advance(time.Second); len(k.copies[owner.Archive]) != 1 || found.Coverage.Eligible != 0 {
			t.Fatalf("%s has not narrowed the manifest, so this test shows nothing: %v", name, found)
		}
		if w.checkCopies([]*copyKeeper{k}); len(k.copies[owner.Archive]) != 0 || w.Err() != nil {
			t.Errorf("after %s: %v, %v", name, k.open, w.Err())
		}
	}
}
