package sim

import (
	"errors"
	"testing"
	"time"

	"tidewater/internal/model/changes"
	"tidewater/internal/node/core"
	"tidewater/internal/replication/witness"
	"tidewater/internal/search/coverage"
	"tidewater/internal/search/planner"
	"tidewater/internal/storage/store"
)

const homeLease = 5 * time.Minute

// office is the first member of an alliance. It has a home lease, and the records a and b.
type office struct {
	*Node
	*World
	t *testing.T
}

func newOffice(t *testing.T, members int, physical bool) office {
	w := New(1, members)
	o := office{w.Nodes[0], w, t}
	o.HomeLease, o.Physical = homeLease, physical
	for _, n := range w.Nodes {
		n.Start()
	}
	w.AwaitReady(time.Minute)
	o.Write(Put("a", "erosion", nil, 1), Put("b", "erosion", nil, 2))
	w.Advance(20 * time.Second)
	t.Cleanup(func() {
		if w.Err() != nil {
			t.Error(w.Err())
		}
	})
	return o
}

func (o office) dropLine() {
	o.Cut(o.Nodes[:1], o.Nodes[1:])
	o.Cut(o.Nodes[1:], o.Nodes[:1])
	o.Advance(15 * time.Second)
}

func (o office) searchAt(n *Node, adjust func(*planner.Request)) *Search {
	req := Ask("erosion", nil, 0)
	req.Archives.Only = []string{o.Archive}
	if adjust != nil {
		adjust(&req)
	}
	s := n.Search(req, nil)
	o.Advance(time.Second)
	return s
}

func (o office) wantAtHome(n *Node, hits int) {
	o.t.Helper()
	if s := o.searchAt(n, nil); len(s.Hits) != hits || s.Coverage.Status != coverage.Partial || s.Coverage.UnconfirmedSince.IsZero() != (hits == 0) {
		o.t.Fatalf("want %d records at home, and searched %v", hits, s)
	}
}

func (o office) ended(write *Write) error {
	o.Await(time.Minute, func() bool { return write.Done })
	return write.Err
}

// wantDelete waits until the node takes writes, and requires an outcome of a delete.
func (o office) wantDelete(want error) {
	o.t.Helper()
	o.Await(2*time.Minute, func() bool { return o.process != nil && o.process.Witness.Status().Writes })
	o.Advance(2 * time.Second)
	if err := o.ended(o.Write(store.Op{Kind: store.Delete, ID: "a", MayBeAbsent: true})); !errors.Is(err, want) {
		o.t.Fatalf("the delete ends with %v, and not %v", err, want)
	}
}

func (o office) vouch(word func(home *Node)) {
	o.Advance(2 * time.Second)
	word(o.Node)
	o.Advance(5 * time.Second)
}

func vouchEnded(n *Node) {
	if n.process.vouched = true; witness.VouchEnded(n.disk.home) != nil {
		panic("the word cannot be written")
	}
}

func TestANodeThatIsCutOffAnswersItsOwnClientsUntilItsHomeLeaseEnds(t *testing.T) {
	for _, members := range []int{2, 5} {
		o := newOffice(t, members, false)
		o.dropLine()
		o.wantAtHome(o.Node, 2)
		queued := o.Queue(Put("c", "erosion", nil, 3))
		if err := o.ended(queued); !queued.Queued() {
			t.Fatal(err)
		}
		o.wantAtHome(o.Node, 3)
		if s := o.searchAt(o.Node, func(r *planner.Request) { r.MinCoverage = 1 }); s.Coverage.Status != coverage.Refused {
			t.Errorf("a client that reads no coverage searched %v", s)
		}
		req := Ask("", nil, 0)
		req.Since = &planner.Since{Cursor: changes.Cursor{Initial: true}}
		follower := o.searchThen(req, nil, func(*Search, *process) {})
		if o.Advance(time.Second); len(follower.Hits) > 0 || !follower.lacks(o.Archive) {
			t.Errorf("a follower of changes got %v", follower)
		}
		o.Advance(homeLease - time.Minute)
		o.wantAtHome(o.Node, 3)
		o.Advance(45 * time.Second)
		o.wantAtHome(o.Node, 0)

		o.Heal()
		o.Advance(15 * time.Second)
		if local := o.process.Local(); local.Queued > 0 || local.CutOff {
			t.Errorf("with its line back it says %+v", local)
		}
		o.Confirm(queued)
		if s := o.searchAt(o.Nodes[1], nil); len(s.Hits) != 3 || s.Coverage.Status != coverage.Complete || queued.acked == never {
			t.Errorf("the write is %v, and another member searched %v", queued.Err, s)
		}
	}
}

func TestAHomeLeaseServesNoOtherMember(t *testing.T) {
	o := newOffice(t, 5, false)
	o.Cut(o.Nodes[:1], o.Nodes[2:])
	o.Advance(15 * time.Second)
	if o.wantAtHome(o.Node, 2); !o.searchAt(o.Nodes[1], nil).lacks(o.Archive) {
		t.Error("another member is answered")
	}
}

func TestACloneOwesItsOriginalsHomeLeaseWhateverItForgets(t *testing.T) {
	for name, forget := range map[string]func(o office, before Disk){
		"nothing":     func(office, Disk) {},
		"its process": func(o office, _ Disk) { o.Stop(); o.Start() },
		"its folder twice": func(o office, before Disk) { // and so learns of the debt only from a claim
			for range 2 {
				o.Restore(before, true)
				o.Start()
				o.Advance(5 * time.Second)
			}
		},
		"its folder": func(o office, before Disk) { o.Restore(before, true); o.Start() },
	} {
		t.Run(name, func(t *testing.T) {
			o := newOffice(t, 5, true)
			o.Stop()
			before := o.Copy()
			o.Start()
			o.Advance(15 * time.Second)
			o.HomeLease = 0
			original := o.Clone(nil)
			o.Advance(5 * time.Second)
			forget(o, before)
			o.wantDelete(core.ErrOwed)
			if err := o.ended(o.Write(Put("c", "erosion", nil, 3))); err != nil {
				t.Fatal("another write waits too:", err)
			}
			if err := o.ended(o.Write(core.EarlierDeletes())); !errors.Is(err, core.ErrOwed) {
				t.Fatal("the earlier delete is acknowledged:", err)
			}
			o.wantAtHome(original, 2)
			o.Advance(homeLease + homeLease/32)
			o.wantDelete(nil)
			o.wantAtHome(original, 0)
			o.Kill()
			o.Start()
			o.wantDelete(nil) // although its last claim still shows the debt
		})
	}
}

func TestOnlyAnEndThatIsNotProvedIsOwedFor(t *testing.T) {
	for name, c := range map[string]struct {
		physical bool
		end      func(*Node)
		want     error
	}{
		"a kill":                            {false, (*Node).Kill, nil},
		"a clean stop and a reboot":         {false, func(n *Node) { n.Stop(); n.Crash() }, nil},
		"a power cut":                       {true, (*Node).Crash, nil},
		"a virtual machine's loss of power": {false, (*Node).Crash, core.ErrOwed},
	} {
		t.Run(name, func(t *testing.T) {
			o := newOffice(t, 3, c.physical)
			c.end(o.Node)
			o.Start()
			o.wantDelete(c.want)
			o.vouch(vouchEnded)
			o.wantDelete(nil)
		})
	}
}

func TestADebtIsPaidOverSeveralRuns(t *testing.T) {
	o := newOffice(t, 3, false)
	o.Crash()
	for range 3 {
		o.Start()
		o.wantDelete(core.ErrOwed)
		o.Advance(130 * time.Second)
		o.Stop()
		o.Advance(time.Minute)
	}
	o.Start()
	o.wantDelete(nil)
}

// The copy is from a clean stop, so only the witness that it does not hear can tell it of the original.
func TestACopyThatIsWronglyVouchedForWaitsForTheWitnessThatItHasNotHeard(t *testing.T) {
	o := newOffice(t, 3, true)
	o.Stop()
	before := o.Copy()
	o.Start()
	o.Advance(15 * time.Second)
	original := o.Clone(nil)
	o.Restore(before, true)
	o.dropLine()
	o.Start()
	o.vouch((*Node).Vouch)
	o.Stop()
	o.Heal()
	o.Start()
	o.wantDelete(core.ErrOwed)
	o.wantAtHome(original, 2)
}

func TestAVouchOwesOnlyUntilTheWitnessesHaveBeenHeard(t *testing.T) {
	o := newOffice(t, 3, true)
	o.Nodes[2].Pause()
	o.Crash()
	o.Start()
	o.vouch((*Node).Vouch)
	o.wantDelete(core.ErrOwed)
	o.Nodes[2].Resume()
	o.Advance(15 * time.Second)
	o.wantDelete(nil)
}

func TestAVouchAfterAResetOwes(t *testing.T) {
	o := newOffice(t, 10, true)
	o.Stop()
	o.Reset(o.Node, o.Nodes[1])
	o.Advance(40 * time.Second)
	o.Start()
	o.Advance(10 * time.Second)
	o.vouch((*Node).Vouch)
	o.wantDelete(core.ErrOwed)
}

func TestANodePairsOnlyOnceItsDebtIsPaid(t *testing.T) {
	w := NewMirrored(1, 5, func(i int) bool { return i == 0 })
	o := office{w.Nodes[0], w, t}
	mirror := o.Mirror
	o.Mirror, o.HomeLease = nil, homeLease
	for _, n := range w.Nodes {
		n.Start()
	}
	w.Advance(30 * time.Second)
	o.Crash()
	o.Mirror = mirror
	o.Start()
	mirror.Start()
	if w.Advance(2 * time.Minute); o.process.Witness.Status().Paired {
		t.Fatal("its mirror could acknowledge deletes")
	}
	o.wantDelete(core.ErrOwed)
	if w.Advance(homeLease); !o.process.Witness.Status().Paired || w.Err() != nil {
		t.Error("it never pairs", w.Err())
	}
}

// The other process has a home lease and owes none, so nothing in its claim tells that it lacks a delete of this folder.
func TestADeleteThatAnEarlierProcessQueuedWaitsForACopysHomeLease(t *testing.T) {
	o := newOffice(t, 3, false)
	o.Stop()
	before := o.Copy()
	o.HomeLease = 0
	o.Start()
	o.Advance(15 * time.Second)
	o.dropLine()
	queued := o.Queue(store.Op{Kind: store.Delete, ID: "a"})
	o.Advance(5 * time.Second)
	o.Stop()
	withDelete := o.Copy()

	o.Heal()
	o.Restore(before, true)
	o.HomeLease = homeLease
	o.Start()
	o.Advance(30 * time.Second)
	other := o.Clone(nil)
	o.Restore(withDelete, true)
	o.Start()
	o.Advance(30 * time.Second)
	o.Confirm(queued)
	o.Advance(15 * time.Second)
	if o.wantAtHome(other, 2); !queued.Queued() {
		t.Fatal("the delete is acknowledged:", queued.Err)
	}
	o.Advance(homeLease + homeLease/32)
	o.Confirm(queued)
	if o.Advance(15 * time.Second); queued.Err != nil {
		t.Error(queued.Err)
	}
}
