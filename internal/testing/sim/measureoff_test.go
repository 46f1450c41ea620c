package sim

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"tidewater/internal/search/coverage"
)

var (
	offShares = flag.String("off", "", "for TestMeasureOff: the percentages of the nodes that go off, such as 10,20,30")
	offGap    = flag.Duration("gap", 25*time.Second, "for TestMeasureOff: the time between two that go off one by one")
)

// outage is one way in which members go off.
type outage struct {
	name              string
	mirrored, regions bool
	inTurn, clean     bool
	spread            time.Duration // over which clean stops begin
}

var outagesOfANight = []outage{
	{name: "one by one", inTurn: true},
	{name: "clean stops", clean: true, spread: time.Second},
	{name: "clean stops in 10 s", clean: true, spread: 10 * time.Second},
	{name: "clean stops in 2 min", clean: true, spread: 2 * time.Minute},
	{name: "one region", regions: true},
	{name: "scattered crashes"},
	{name: "crashes with mirrors", mirrored: true},
}

// toll is what an outage costs, in percent: the searches that were complete, those that no absent archive matches, and the
// running archives that took a write.
type toll struct{ good, best, writes float64 }

// play switches a share of the nodes off, and measures the rest a minute and a half after the last.
func (o outage) play(seed uint64, size, percent int, gap time.Duration) (toll, error) {
	w := NewMirrored(seed, size, func(int) bool { return o.mirrored })
	drawn := slices.Clone(w.Nodes)
	w.rng.Shuffle(size, func(i, j int) { drawn[i], drawn[j] = drawn[j], drawn[i] })
	off, on := drawn[:size*percent/100], drawn[size*percent/100:]
	if o.regions {
		for _, n := range off {
			n.Region = "lost"
		}
		for i, n := range on {
			n.Region = fmt.Sprint("coast ", i%8)
		}
	}
	for _, machine := range w.Machines() {
		w.after(w.upTo(time.Second), nil, machine.Start)
	}
	if !w.AwaitReady(time.Minute) {
		w.violate("a new alliance is not ready: %s", w.unready())
	}
	bay := func(n *Node) string { return fmt.Sprint("bay", n.ID/2) }
	for _, n := range w.Nodes {
		n.Write(Put("first", bay(n), nil, 1))
	}
	w.Advance(75 * time.Second) // witnesses are spread again, and jurors may take closings up
	for _, n := range off {
		switch {
		case o.clean:
			w.after(w.upTo(o.spread), nil, n.Leave)
		case o.inTurn:
			n.Crash()
			w.Advance(gap)
		default:
			n.Crash()
		}
	}
	w.Advance(o.spread + 90*time.Second)

	var t toll
	const searches = 300
	for range searches {
		wanted := pick(w, w.Nodes)
		req := Ask(bay(wanted), nil, 0)
		req.Page.Count = true
		s := pick(w, on).Search(req, nil)
		if w.Await(time.Second, func() bool { return s.Done }); s.Coverage.Status == coverage.Complete {
			t.good += 100.0 / searches
		}
		if o.mirrored || !slices.ContainsFunc(off, func(n *Node) bool { return bay(n) == bay(wanted) }) {
			t.best += 100.0 / searches
		}
	}
	var writes []*Write
	for _, n := range on {
		writes = append(writes, n.Write(Put("second", "dusk", nil, 2)))
	}
	for _, n := range off {
		if o.mirrored {
			writes = append(writes, n.Mirror.Write(Put("second", "dusk", nil, 2)))
		}
	}
	w.Advance(6 * time.Second)
	for _, write := range writes {
		if write.acked != never {
			t.writes += 100 / float64(len(writes))
		}
	}
	return t, w.Err()
}

// TestMeasureOff prints the table of journal/terms.md.
func TestMeasureOff(t *testing.T) {
	if *offShares == "" {
		t.Skip("needs -off")
	}
	for _, o := range outagesOfANight {
		for share := range strings.SplitSeq(*offShares, ",") {
			percent, err := strconv.Atoi(share)
			if err != nil {
				t.Fatal(err)
			}
			t.Run(fmt.Sprint(o.name, " ", percent), func(t *testing.T) {
				got, err := o.play(*firstSeed, cmp.Or(*members, 120), percent, *offGap)
				if t.Logf("good %.1f%% (best %.1f%%), writes %.1f%%", got.good, got.best, got.writes); err != nil {
					t.Error(err)
				}
			})
		}
	}
}
