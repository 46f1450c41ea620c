package mirror

import (
	"errors"
	"strings"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/entry"
	"tidewater/internal/storage/store"
)

// direct is a connection that delivers at once.
type direct struct {
	to    *Errands
	back  *direct
	loses bool
}

func (d *direct) Close() {}

func (d *direct) Send(body []byte) {
	if !d.loses {
		d.to.Received(d.back, body)
	}
}

func join(a, b *Errands) *direct {
	there := &direct{to: b}
	there.back = &direct{to: a, back: there}
	a.Opened(there)
	b.Opened(there.back)
	return there
}

func TestGivingUpAStagedFileSparesThatOfARetry(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	var ends [2]Errands
	disk := vfs.NewMem()
	leader, err := store.Open(store.Config{FS: vfs.NewMem()})
	check(err)
	follower, err := store.Open(store.Config{FS: disk})
	check(err)
	stager := NewStager(&ends[0], func() *store.Store { return leader }, nil)
	NewStager(&ends[1], func() *store.Store { return follower }, nil)
	r, err := record.Parse([]byte(`{"type":"Feature","id":"a","geometry":null,"properties":{"datetime":"2020-01-01T00:00:00Z"}}`))
	check(err)
	stage := func() (*store.Batch, *Staging) {
		b, err := leader.Prepare([]store.Op{{Record: r}}, 1)
		check(err)
		return b, stager.Stage(b, 1, func() {})
	}

	link := join(&ends[0], &ends[1])
	_, arrived := stage()
	link.loses = true
	_, lost := stage()
	join(&ends[0], &ends[1])
	if done, err := lost.Outcome(); !done || err == nil {
		t.Fatalf("a file that was lost with its link: %v, %v", done, err)
	}
	b, retry := stage()
	arrived.GiveUp()
	lost.GiveUp()
	_, failure := retry.Outcome()
	_, err = leader.Propose(b, 1, 1)
	check(errors.Join(failure, err))
	entries, err := leader.Entries(0)
	check(errors.Join(err, follower.Add(0, entries, entry.Mark{}), follower.Sync(), follower.Show(1)))
	if names := strings.Join(disk.Names(), " "); strings.Count(names, ".seg") != 1 || strings.Contains(names, ".staged") {
		t.Errorf("the other machine has %s", names)
	}
}
