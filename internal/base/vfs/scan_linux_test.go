package vfs

import (
	"bytes"
	"math/rand/v2"
	"sync/atomic"
	"testing"
)

// evicted returns the content of a new file, and its mapping, of which the kernel has nothing unless it is all in memory.
func evicted(t *testing.T, size int) (content, mapped []byte) {
	dir, content := OS(t.TempDir()), make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(content)
	if err := Publish(dir, "f", func(f File) error {
		if _, err := f.Write(content); err != nil {
			return err
		}
		return Evict(f)
	}); err != nil {
		t.Fatal(err)
	}
	m, err := dir.Map("f")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { m.Close() })
	return content, m.Bytes()
}

// pressed is searches that need the disk, and are behind at every other look.
type pressed struct{ looks, writes atomic.Int64 }

func (p *pressed) Behind() bool   { return p.looks.Add(1)%2 == 1 }
func (p *pressed) NeedDisk() bool { return p.writes.Add(1) > 0 }

func press(t *testing.T) *pressed {
	p := new(pressed)
	GiveWayTo(p)
	t.Cleanup(func() { searches.Store(nil) })
	return p
}

func TestWhatAScanNeedsIsInMemoryBeforeItIsTouched(t *testing.T) {
	_, mapped := evicted(t, 8<<20+100)
	var s Scan
	dice, places := rand.New(rand.NewPCG(1, 1)), []int{0, 3 << 20, 6<<20 + 17}
	for range 300 {
		at, n := &places[dice.IntN(len(places))], 1+dice.IntN(9000)
		*at = min(max(*at+dice.IntN(60_000)-20_000, 0), len(mapped)-n)
		if s.Need(mapped, *at, n); !resident(mapped[*at:][:n]) {
			t.Fatalf("%d bytes at %d are not in memory", n, *at)
		}
	}
}

func TestReadingInOrderStaysCloseAndGivesWay(t *testing.T) {
	content, mapped := evicted(t, 2<<20+100)
	p, onDisk, got := press(t), !resident(mapped), []byte(nil)
	for piece := range InOrder(mapped) {
		if far := len(got) + scanAhead + scanUnit; !resident(piece) || onDisk && far < len(mapped) && resident(mapped[far:][:1]) {
			t.Fatalf("at %d, too little or too much is in memory", len(got))
		}
		got = append(got, piece...)
	}
	if !bytes.Equal(got, content) || onDisk && p.looks.Load() < 2*int64(len(got)/scanAhead) {
		t.Errorf("%d bytes, with %d looks at the searches", len(got), p.looks.Load())
	}
}

func TestAFailureToWriteBehindFailsTheSync(t *testing.T) {
	p := press(t)
	f, err := OS(t.TempDir()).Create("f")
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	for range 4 {
		if _, err := f.Write(make([]byte, writeBehindBytes/2)); err != nil {
			t.Fatal(err)
		}
	}
	if err := f.Sync(); err != nil || p.writes.Load() != 2 {
		t.Fatalf("%v, after writing behind %d times", err, p.writes.Load())
	}
	onDisk := f.(*osFile)
	file := onDisk.File
	onDisk.File = nil // whose descriptor is bad
	onDisk.writeBehind()
	if onDisk.File = file; f.Sync() == nil {
		t.Error("the failure was lost")
	}
}
