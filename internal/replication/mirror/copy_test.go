package mirror

import (
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"net"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
	"tidewater/internal/storage/store"
)

func files(t *testing.T, data vfs.FS) map[string]store.Digest {
	f, digests := folder{data}, map[string]store.Digest{}
	must(t, f.finishSwap())
	names, _, err := f.names()
	must(t, err)
	for _, name := range names {
		content, err := vfs.ReadFile(data, name)
		must(t, err)
		digests[name] = store.DigestOf("whole", content)
	}
	return digests
}

// setAside returns the content of each file that is kept in place of name.
func setAside(t *testing.T, disk *vfs.Mem, name string) (contents []string) {
	for _, other := range disk.Names() {
		if kept, _ := path.Match(prefixed(store.AsidePrefix+"*-", name), other); kept {
			content, err := vfs.ReadFile(disk, other)
			must(t, err)
			contents = append(contents, string(content))
		}
	}
	return contents
}

// queue is a Conn that keeps what is sent.
type queue []*message

func (q *queue) Close() {}
func (q *queue) Send(body []byte) {
	m := new(message)
	_ = decoding.Unmarshal(body, m)
	*q = append(*q, m)
}

// copyFiles makes one folder equal to another, whatever their files hold.
func copyFiles(t *testing.T, from, to vfs.FS, repair bool) {
	var asked, answers queue
	src := source{files: map[string][]byte{}}
	for name := range files(t, from) {
		src.files[name], _ = vfs.ReadFile(from, name)
	}
	c := newFetcher(clock.Instant{}, folder{to}, &asked, repair, nil)
	done, err := c.take(&message{Listing: &listing{files(t, from)}})
	for i := 1; !done && err == nil; i++ {
		must(t, src.answer(&answers, asked[i], nil, nil))
		done, err = c.take(answers[i-1])
	}
	must(t, err)
}

func TestTheSideThatCatchesUpIsAlwaysWhole(t *testing.T) { levelThroughCrashes(t, false) }
func TestARepairKeepsWhatItReplaces(t *testing.T)        { levelThroughCrashes(t, true) }

func levelThroughCrashes(t *testing.T, repair bool) {
	from, to := vfs.NewMem(), vfs.NewMem()
	for name, content := range map[string][2]string{
		"store/same": {"a", "a"}, "store/changed": {"new", "old"}, "witness": {"new", "old"},
		"store/added": {"a", ""}, "store/removed": {"", "a"},
	} {
		for side, disk := range []*vfs.Mem{from, to} {
			if content[side] != "" {
				must(t, vfs.WriteFile(disk, name, []byte(content[side])))
			}
		}
	}
	must(t, vfs.WriteFile(from, "store/empty", nil))
	want, had := files(t, from), files(t, to)
	var finished []*vfs.Mem
	wantAfterCrash := func(allowed ...map[string]store.Digest) {
		for seed := range uint64(20) {
			crashed := to.Crash(seed)
			got := files(t, crashed)
			if maps.Equal(got, want) {
				finished = append(finished, crashed)
			}
			if !slices.ContainsFunc(allowed, func(m map[string]store.Digest) bool { return maps.Equal(m, got) }) {
				t.Fatalf("seed %d: a mixture: %v", seed, got)
			}
		}
	}
	to.SetHook(func(vfs.Op, string) error { wantAfterCrash(had, want); return nil })
	copyFiles(t, from, to, repair)
	wantAfterCrash(want)

	for name, content := range map[string]string{"store/changed": "old", "witness": "old", "store/removed": "a"} {
		for _, disk := range finished {
			if got := setAside(t, disk, name); repair != slices.Equal(got, []string{content}) {
				t.Fatalf("%s was set aside as %q", name, got)
			}
		}
	}
}

func TestARollbackOfOnlyTheStateIsUndone(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		data := vfs.NewMem()
		p.startMirror(vfs.NewMem())
		n := p.startNode(data)
		must(t, n.put(stateID, "old"))
		old := data.Clone()
		must(t, n.put(stateID, "new"))
		n.stop()
		p.startNode(old).want(t, map[string]string{stateID: "new"})
	})
}

// metered is a connection that counts what is written, and breaks after a limit.
type metered struct {
	net.Conn
	total *atomic.Int64
	left  int64
}

func (m *metered) Write(p []byte) (int, error) {
	if m.left -= int64(len(p)); m.left < 0 {
		_ = m.Close()
	}
	time.Sleep(time.Duration(len(p)) * time.Microsecond) // 1 MB/s
	m.total.Add(int64(len(p)))
	return m.Conn.Write(p)
}

// No connection lasts as long as the largest file, and writes go on throughout.
func TestANewMirrorIsFilledAcrossBrokenLinks(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		data := vfs.NewMem()
		alone, err := openNode(data, false)
		must(t, err)
		must(t, RunAlone(data, rand.Reader, 0))
		var written []string
		for i := range 400 {
			written = append(written, fmt.Sprint("r", i))
			noise := make([]byte, 8<<10)
			_, _ = rand.Read(noise)
			must(t, alone.put(written[i], fmt.Sprintf("%x", noise)))
			for more := i%50 == 49; more; {
				more, err = alone.store.Tidy()
				must(t, err)
			}
		}
		must(t, alone.store.Close())

		p.startMirror(vfs.NewMem())
		cfg, sent := p.config(data), new(atomic.Int64)
		dial := cfg.dial
		cfg.early, cfg.dial = true, func(ctx context.Context) (net.Conn, error) {
			conn, err := dial(ctx)
			return &metered{conn, sent, 2 << 20}, err
		}
		n, err := p.tryNode(cfg)
		must(t, err)
		for n.level() != nil {
			if written = append(written, fmt.Sprint("r", len(written))); len(written) > 2000 {
				t.Fatalf("after %d bytes: %v", sent.Load(), n.level())
			}
			if awaited := n.leader.Status().Awaited; n.put(written[len(written)-1], "meanwhile") != nil && !awaited {
				t.Fatal("a write waited for a mirror that was being filled")
			}
			time.Sleep(100 * time.Millisecond)
		}
		must(t, n.put("a", "last"))
		if !maps.Equal(titles(t, p.mirror.store.Load(), written...), titles(t, n.store, written...)) {
			t.Error("the mirror's records differ")
		}
		if size := data.Used(); sent.Load() > size*3/2 || size < 4<<20 || len(written) < 420 {
			t.Errorf("%d bytes were sent for a folder of %d, beside %d writes", sent.Load(), size, len(written)-400)
		}
	})
}

// The node's log keeps what the mirror lacks, though a flush is due.
func TestARestartOfBothCopiesNoFile(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		data, mirrored := vfs.NewMem(), vfs.NewMem()
		p.startMirror(mirrored)
		n := p.startNode(data)
		must(t, n.put("a", "one"))
		p.stopMirror()
		must(t, n.apply("bulk", "under way"))
		for more := true; more; {
			more, _ = n.store.Maintain()
		}
		n.stop()
		mirrored = mirrored.Crash(1)
		mirrored.SetHook(func(_ vfs.Op, name string) error {
			if strings.Contains(name, stagedPrefix) {
				t.Errorf("%s was copied", name)
			}
			return nil
		})
		p.startMirror(mirrored)
		p.startNode(data.Crash(1))
		if got := titles(t, p.mirror.store.Load(), "bulk"); len(got) != 1 {
			t.Errorf("the mirror holds %v", got)
		}
	})
}
