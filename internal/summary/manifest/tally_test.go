package manifest_test

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/model/changes"
	"tidewater/internal/summary/entry"
	"tidewater/internal/summary/manifest"
)

func TestAKeeperTalliesTheWordsOfTheLayersThatItHolds(t *testing.T) {
	o := newOwner()
	o.write(append(notes("near", 6), note("a", "heron tern tern"), note("b", "heron")))
	o.open(2)
	m := o.settle()
	var request []byte
	for _, word := range []string{"heron", "tern", "absent"} {
		request = manifest.AppendTally(request, entry.WordKey(word), []*manifest.Manifest{m})
	}
	for keeper, want := range map[manifest.Layers][]int64{o: {2, 1, 0}, &kept{}: slices.Repeat([]int64{manifest.NotTallied}, 3)} {
		if got := must(manifest.ReadTallies(must(manifest.Prove(nil, request, keeper)), 3)); !slices.Equal(got, want) {
			t.Errorf("%v, want %v", got, want)
		}
	}
	if want := o.store.Snapshot().MeanWords(nil); !m.Tallies() || m.MeanWords() != want {
		t.Errorf("a mean of %v words, want %v", m.MeanWords(), want)
	}
}

func FuzzReadTallies(f *testing.F) {
	f.Add([]byte{0, 5, 9})
	f.Fuzz(func(t *testing.T, reply []byte) {
		if counts, err := manifest.ReadTallies(reply, 2); err == nil && (len(counts) != 2 || slices.Min(counts) < manifest.NotTallied) {
			t.Error(counts)
		}
	})
}

func TestAVersionReachesBackOnlyWithinOneHistory(t *testing.T) {
	const first, second changes.Maker = 7, 8
	o := newOwner()
	write := func(id string, by changes.Maker) *manifest.Manifest {
		o.store.SetMaker(by)
		o.write(notes(id, 1))
		return o.run(time.Minute).Manifest
	}
	want := func(when string, m *manifest.Manifest, maker changes.Maker, seqs ...uint64) {
		t.Helper()
		for seq := uint64(1); seq < 6; seq++ {
			if got := m.ReachesBackTo(changes.Point{Seq: seq, Maker: maker}); got != slices.Contains(seqs, seq) {
				t.Errorf("%s, to %d of maker %d: %v", when, seq, maker, got)
			}
		}
	}
	write("a", first)
	write("b", first)
	m := write("c", first)
	want("while it writes", m, first, 1, 2, 3, 4, 5)
	want("while it writes", m, second)
	o.open(2) // perhaps from a backup, so a reader at 4 may have records that are lost
	want("after a start", o.settle(), first, 3)
	m = write("d", second)
	want("after a write of the new process", m, first)
	want("after a write of the new process", m, second, 4)
}
