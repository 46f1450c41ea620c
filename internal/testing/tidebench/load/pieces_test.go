package load

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/local/corpus"
	"tidewater/internal/testing/tidebench/sorted"
	"tidewater/internal/testing/tidebench/testbed"
)

// crowd is the hosts of one archive's shelves, in one process.
type crowd struct {
	dir     string
	loaders map[string]*Loader
	lost    []string
	silent  string // a host that fails, but is not known to be lost
}

func (c *crowd) Lost() []string { return c.lost }

func (c *crowd) Hand(_ context.Context, host string, archive, slice, piece int) (sorted.Hand, error) {
	if host == c.silent || slices.Contains(c.lost, host) {
		return nil, errors.New("no reply")
	}
	return c.loaders[host].Hand(archive, slice, piece)
}

func (c *crowd) Pass(_ context.Context, host string, pass Pass) bool {
	return host != c.silent && c.loaders[host].Take(pass)
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newCrowd(t *testing.T, hosts ...string) *crowd {
	c := &crowd{dir: t.TempDir(), loaders: map[string]*Loader{}}
	var shelves []string
	for _, host := range []string{"a", "b", "c"} {
		shelves = append(shelves, fmt.Sprintf(`{"url":"http://%s:1","dir":%[1]q}`, host))
		must(t, os.MkdirAll(filepath.Join(c.dir, host, "data"), 0o700))
	}
	list := `{"nodes":[{"archive":"a0000","url":"http://head:1","shelves":[` + strings.Join(shelves, ",") + `]}]}`
	must(t, os.WriteFile(filepath.Join(c.dir, "cluster.json"), []byte(list), 0o600))
	cluster, err := testbed.Open(c.dir)
	must(t, err)
	records, err := corpus.New(corpus.Spec{Name: corpus.Field, Seed: 3, Archives: 1, Records: 3000})
	must(t, err)
	for _, host := range hosts {
		c.loaders[host], err = New(t.Context(), cluster, records, Options{Host: host, Peers: c, Progress: func(int) {}})
		must(t, err)
		c.loaders[host].dealOwn(t.Context())
	}
	return c
}

// build has every host that is not lost build, and returns the names of their segments, which hold their digests.
func (c *crowd) build(t *testing.T) (names []string) {
	for _, host := range slices.Sorted(maps.Keys(c.loaders)) {
		if !slices.Contains(c.lost, host) {
			must(t, c.loaders[host].BuildPieces(t.Context()))
		}
	}
	paths, _ := filepath.Glob(filepath.Join(c.dir, "*", "data", "*.seg"))
	for _, path := range paths {
		names = append(names, filepath.Base(path))
	}
	slices.Sort(names)
	return names
}

func TestHostsTogetherBuildWhatOneDoes(t *testing.T) {
	want := newCrowd(t, "").build(t)
	c := newCrowd(t, "a", "b", "c")
	if got := c.build(t); len(want) < 12 || !slices.Equal(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
	for host, l := range c.loaders {
		for slice, shelf := range l.builds[0].shelves {
			if l.builds[0].dealt[slice].Load() != (shelf.Host() == host) {
				t.Errorf("%s has dealt the slice of %s, or not its own", host, shelf.Host())
			}
		}
	}
	c.lost = []string{"b"}
	must(t, os.RemoveAll(filepath.Join(c.dir, "b")))
	if got := c.build(t); !slices.Equal(got, want) {
		t.Errorf("after a loss: got %v, want %v", got, want)
	}
	c = newCrowd(t, "a", "b", "c")
	c.silent = "c"
	if got := c.build(t); !slices.Equal(got, want) {
		t.Errorf("with a host that gives no hands: got %v, want %v", got, want)
	}
}

// passOn has each host offer pieces many times, and returns how many each then has.
func (c *crowd) passOn(t *testing.T) map[string]int {
	has := map[string]int{}
	for range 200 {
		for _, l := range c.loaders {
			l.PassOn(t.Context())
		}
	}
	for host, l := range c.loaders {
		tasks, err := l.tasksLocked()
		must(t, err)
		has[host] = len(tasks)
	}
	return has
}

func TestASlowHostPassesSomePiecesOnAndTakesThemBackFromALostOne(t *testing.T) {
	want, c := newCrowd(t, "").build(t), newCrowd(t, "a", "b", "c")
	before := c.passOn(t)
	for host, took := range map[string]time.Duration{"a": 9 * time.Second, "b": time.Second, "c": time.Second} {
		c.loaders[host].pace.add(100, took)
	}
	if has := c.passOn(t); has["a"] >= before["a"] || 3*has["a"] < 2*before["a"]-1 || has["a"]+has["b"]+has["c"] != before["a"]+before["b"]+before["c"] {
		t.Errorf("the hosts had %v pieces, and have %v", before, has)
	}
	c.lost = []string{"b", "c"}
	if got := c.build(t); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestOtherHostsBuildThePiecesThatOneCannot(t *testing.T) {
	want, c := newCrowd(t, "").build(t), newCrowd(t, "a", "b", "c")
	data := filepath.Join(c.dir, "b", "data")
	must(t, errors.Join(os.Remove(data), os.WriteFile(data, nil, 0o600)))
	if c.loaders["b"].BuildPieces(t.Context()) == nil {
		t.Fatal("it has built in a file")
	}
	if _, err := c.loaders["b"].hasBuilt(0); err != nil {
		t.Errorf("it has given up at once: %v", err)
	}
	c.loaders["b"].builtAt = time.Now().Add(-2 * patience)
	if _, err := c.loaders["b"].hasBuilt(0); err == nil {
		t.Error("it would wait for ever")
	}
	c.passOn(t)
	if got := c.build(t); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
