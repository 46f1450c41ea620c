package manifest_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/summary/manifest"
)

func TestNoBeatVouchesForATimeAfterAWriteThatWidensNothing(t *testing.T) {
	o := among(1000)
	o.SetConditions(manifest.Conditions{Congested: true})
	o.write(append(notes("w", 40), titled("first")...)) // so many that one delete narrows nothing
	o.run(time.Minute)
	o.write(nil, "first")
	deletedAt := o.now
	for range 20 {
		if r := o.run(time.Second); r.Manifest.Seq < 2 && r.Vouched.Mono > deletedAt.Mono {
			t.Fatalf("vouched at %v for a version without the delete of %v", r.Vouched, deletedAt)
		}
	}
	if r := o.run(0); r.Manifest.Seq != 2 || r.Beat.Index == 0 {
		t.Errorf("the beats have not come back: %+v", r)
	}
}

func TestOneWriteMakesOneVersion(t *testing.T) {
	for takes, want := range map[time.Duration]int{50 * time.Millisecond: 1, time.Second: 2} {
		o := among(1000)
		before, done := o.Version(), o.Widen(titled("slow"))
		o.run(takes)
		o.store.Apply(titled("slow"))
		done()
		if m := o.settle(); int(m.Version-before) != want || m.Seq != 1 {
			t.Errorf("a write of %v made %d versions", takes, m.Version-before)
		}
	}
}

func TestABusyNodeSignsOnePaceAfterItsLastBeat(t *testing.T) {
	o := among(1000)
	o.SetConditions(manifest.Conditions{Congested: true})
	wait := func(pause time.Duration) time.Duration {
		o.run(pause)
		o.write(titled(fmt.Sprint("w", o.Version())))
		start := o.now.Mono
		for before := o.Version(); o.run(0).Manifest.Version == before; {
			o.now = o.now.Add(100 * time.Millisecond)
		}
		return o.now.Mono - start
	}
	if quiet, becoming := wait(time.Minute), wait(time.Second); quiet != 0 || becoming > manifest.MaxPace-time.Second {
		t.Errorf("the first two writes waited %v and %v", quiet, becoming)
	}
	for _, pause := range []time.Duration{0, 4 * time.Second, 8 * time.Second} {
		if got := wait(pause); got != manifest.MaxPace-pause%manifest.BeatEvery {
			t.Errorf("a write %v after a version waited %v", pause, got)
		}
	}
	if got := wait(manifest.MaxPace + 3*time.Second); got != 0 {
		t.Errorf("after two paces with no write, one waited %v", got)
	}
}

func TestBusyNodesWhoseWritesResumeTogetherPublishApart(t *testing.T) {
	var inSecond [20]int
	for id := range wire.NodeID(100) {
		o := newOwner()
		o.cfg.Self = id
		o.open(2)
		o.SetRoster(&roster.Roster{Number: 1, Members: make([]roster.Member, 1000)})
		o.SetConditions(manifest.Conditions{Congested: true})
		for second := range 73 {
			before := o.run(0).Manifest
			if second < 45 || second >= 53 {
				o.write(titled(fmt.Sprint("w", second)))
				o.run(0)
			}
			if o.run(time.Second).Manifest != before && second >= 53 {
				inSecond[second-53]++
			}
		}
	}
	if slices.Min(inSecond[:]) < 3 || slices.Max(inSecond[:]) > 7 {
		t.Errorf("the versions of 100 nodes fell into the twenty seconds after the pause as %v", inSecond)
	}
}

func TestAPaceThatKeepsChangingAddsFewVersions(t *testing.T) {
	o := among(1000)
	before := o.run(time.Minute).Manifest.Version
	for second := range 400 {
		o.SetConditions(manifest.Conditions{Congested: true, Spread: 6*time.Second + time.Duration(second%7)*100*time.Millisecond})
		o.write(titled(fmt.Sprint("w", second)))
		o.run(time.Second)
	}
	if got := o.Version() - before; got < 20 || got > 28 {
		t.Errorf("%d versions in twenty paces", got)
	}
}
