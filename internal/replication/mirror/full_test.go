package mirror

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/model/record"
	"tidewater/internal/replication/datadir"
	"tidewater/internal/storage/store"
)

func TestAFullMirrorStoresDeletesAndTheNodeRefusesRecords(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		const capacity = 4 << 20
		disk := vfs.NewMem()
		disk.SetCapacity(capacity)
		p.reserve = vfs.NewReserve(disk, datadir.ReserveFile)
		_, data := datadir.Backed(disk, disk, p.reserve)
		p.startMirror(data)
		n := p.startNode(vfs.NewMem())
		const records = 300
		for i := range records {
			must(t, n.put(fmt.Sprint("r", i), "survey"))
		}
		if err := n.put("large", strings.Repeat("x", capacity)); !errors.Is(err, ErrFull) {
			t.Fatalf("a record that the mirror has no room for: %v", err)
		}

		must(t, vfs.WriteFile(disk, "other", make([]byte, capacity-disk.Used())))
		time.Sleep(2 * pingEvery)
		for i := range records {
			if err := n.put("new", "survey"); !errors.Is(err, ErrFull) {
				t.Fatalf("a new record after %d deletes: %v", i, err)
			}
			must(t, n.put(fmt.Sprint("r", i), ""))
		}
		if left := p.mirror.store.Load().Stats().Records; left != 0 {
			t.Errorf("the mirror still has %d records", left)
		}

		must(t, disk.Remove("other"))
		time.Sleep(2 * pingEvery)
		must(t, n.put("new", "survey"))
	})
}

// Another program fills the mirror's disk after the node has last heard from it, and takes whatever comes free later.
func TestRecordsThatMeetASuddenlyFullMirrorHoldUpNoDelete(t *testing.T) {
	for name, batch := range map[string]struct {
		writes, records, bytes int
		kind                   store.OpKind
	}{
		"a bulk": {1, 3000, 600, store.Upsert}, "bulks": {6, 500, 600, store.Upsert},
		"a long frame": {1, 3000, 600, store.Insert}, "small writes": {100, 1, 30_000, store.Upsert},
	} {
		for _, asked := range []bool{false, true} { // whether such a write has been made before
			t.Run(fmt.Sprint(name, " ", asked), func(t *testing.T) {
				withPair(t, func(t *testing.T, p *pair) {
					disk := vfs.NewMem()
					p.reserve = vfs.NewReserve(disk, datadir.ReserveFile)
					_, data := datadir.Backed(disk, disk, p.reserve)
					p.startMirror(data)
					n := p.startNode(vfs.NewMem())
					for i := range 100 {
						must(t, n.put(fmt.Sprint("r", i), "survey"))
					}
					write := func(round string) (logged int) {
						for w := range batch.writes {
							ops, size := randomRecords(t, fmt.Sprint(round, w, "-"), batch.records, batch.bytes, batch.kind)
							if n.leader.Admit(size) == nil {
								if _, err := n.store.Apply(ops); err == nil {
									logged += len(ops)
								}
							}
						}
						return logged
					}
					kept := 0
					for try := 0; asked && kept == 0; try++ {
						if kept = write(fmt.Sprint("early", try)); try > 3 {
							t.Fatal("a mirror with room takes no records")
						}
						time.Sleep(2 * pingEvery)
					}

					synctest.Wait() // for any report that is under way
					stalled := make(chan struct{})
					disk.SetHook(func(vfs.Op, string) error { <-stalled; return nil })
					disk.SetCapacity(disk.Used())
					late := write("late")
					if close(stalled); asked && late == 0 {
						t.Fatal("no record met the full disk")
					}
					for i := range 100 {
						must(t, n.put(fmt.Sprint("r", i), ""))
						disk.SetCapacity(disk.Used())
					}
					if got := p.mirror.store.Load().Stats().Records; got != int64(kept+late) {
						t.Errorf("the mirror has %d records of %d", got, kept+late)
					}
				})
			})
		}
	}
}

func randomRecords(t *testing.T, prefix string, n, bytes int, kind store.OpKind) (ops []store.Op, size int64) {
	r, noise := rand.NewChaCha8([32]byte{}), make([]byte, bytes/2)
	for i := range n {
		_, _ = r.Read(noise) // it never fails
		parsed, err := record.Parse(fmt.Appendf(nil, `{"type":"Feature","id":"%s%d","geometry":null,"properties":{"datetime":"2020-01-01T00:00:00Z","pad":"%x"}}`, prefix, i, noise))
		must(t, err)
		ops, size = append(ops, store.Op{Kind: kind, Record: parsed}), size+int64(len(parsed.JSON))
	}
	return ops, size
}

func TestAMirrorGivesBackAHoldThatIsNotNeeded(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		const size = 4 << 20
		disk := vfs.NewMem()
		p.reserve = vfs.NewReserve(disk, datadir.ReserveFile)
		p.startMirror(disk)
		n := p.startNode(vfs.NewMem())
		before := disk.Used()
		if err := n.leader.Admit(size); !errors.Is(err, store.ErrNoHold) {
			t.Fatalf("with no hold: %v", err)
		}
		time.Sleep(time.Millisecond)
		if err := n.leader.Admit(size); err != nil || disk.Used() < before+size {
			t.Fatalf("%v, with %d bytes held", err, disk.Used()-before)
		}
		time.Sleep(2*keepHold + 2*pingEvery)
		if held := disk.Used() - before; held > 0 || !errors.Is(n.leader.Admit(size), store.ErrNoHold) {
			t.Errorf("%d bytes are still held, or the node counts on them", held)
		}
	})
}
