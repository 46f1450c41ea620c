package index

import (
	"sync"
	"testing"
)

func TestHelpersChangeNoAnswer(t *testing.T) {
	setFor(t, &costlySteps, 1)
	m, a := newMaker(31), new(archive)
	for range 7 {
		a.write(m.records(3000), nil)
	}
	a.deleteSome(m)
	var helpers sync.WaitGroup
	defer helpers.Wait()
	shared := 0
	for i := range 400 {
		got := Result{Share: func(help Helper) {
			shared++
			for range i % 3 { // some parts are taken for sure, whoever wins the race for the rest
				help()
			}
			for range 3 {
				helpers.Go(func() {
					for help() {
					}
				})
			}
		}}
		q, p := m.query(a.records[i%len(a.records)])
		if err := got.Search(a.parts, ownArchive, q, p, Fetch{}, nil); err != nil {
			t.Fatal(err)
		}
		a.check(t, q, p, got)
	}
	if shared < 20 {
		t.Errorf("only %d searches were shared", shared)
	}
}
