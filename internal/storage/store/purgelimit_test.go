package store

import (
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater/internal/model/property"
)

func TestARestartedPurgeForgetsJustTheChangesThatItWasAskedTo(t *testing.T) {
	for seed := range uint64(6) {
		d, _ := newDiary(t, 10)
		clock, upTo := new(patrolClock), 1+rand.New(rand.NewPCG(seed, 0)).Uint64N(d.seq/2)
		must(t, RequestPurge(d.disk, upTo))
		must(t, d.Patrol(clock.next()))
		disk := d.disk.Crash(seed)
		d.open(t, disk)
		awaitPurge(t, d.Store, disk, clock)
		must(t, d.check(t, upTo))
		p := d.current.Load().past
		all := slices.Clone(p.recent)
		for _, l := range p.lists {
			list, err := d.goneLists.read(l)
			must(t, err)
			all = append(all, list...)
		}
		if eachGone(all, func(seq uint64, _ property.Audience, _ []byte) bool { return seq > upTo }) != nil {
			t.Errorf("seed %d: an id from before write %d is left", seed, upTo)
		}
	}
}
