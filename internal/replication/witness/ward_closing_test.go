package witness

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/summary/view"
)

func TestAClosingIsShownOnlyOnceSavedAndOutlastsARestart(t *testing.T) {
	net, owner := witnessedNet(t, 7)
	owner.mustBegin("a")
	net.run(time.Second)
	w := net.nodes[1]
	d, version := w.wards.ward(0), w.member.roster.Version()
	d.listed = true
	if w.wards.closeWard(d, version); w.wards.absences() != nil {
		t.Error("it is shown before it is saved")
	}
	if must(t, w.wards.saveAddenda()); !w.wards.absences().Closes(0, version) {
		t.Error("it is not shown once it is saved")
	}
	if w.open(); w.wards.ward(0).closedIn != version {
		t.Error("the next process has forgotten it")
	}
}

func TestARemovedWitnessGivesNoConsentForAClosedWard(t *testing.T) {
	net, _ := witnessedNet(t, 7)
	w := net.nodes[1]
	w.wards.closeWard(w.wards.ward(0), w.member.roster.Version())
	if w.wards.prepareParting(); slices.Contains(w.wards.leaves, 0) || !slices.Contains(w.wards.leaves, 2) {
		t.Errorf("it consents for %v", w.wards.leaves)
	}
}

// A witness that restarts may suspect a closing at any time, and so while most members have yet to be upgraded.
func TestOnlyASoleProcessOfTheLastReleaseAssentsByAnEcho(t *testing.T) {
	for name, c := range map[string]struct {
		echoes func(*message)
		lifts  bool
	}{
		"0.5.0":          {func(m *message) { m.knowsHomeLeases = false }, true},
		"upgraded since": {func(*message) {}, false},
		"unsure":         {func(m *message) { m.knowsHomeLeases, m.unsure = false, true }, false},
		"beside another": {func(m *message) { m.knowsHomeLeases, m.beside = false, true }, false},
	} {
		net := newNet(t, 13)
		w := net.nodes[net.nodes[0].state.Own.p.Witnesses[0]]
		var unaware []wire.NodeID
		for _, n := range net.nodes[1:] {
			if n == w {
				continue
			}
			unaware = append(unaware, n.id)
			n.drops = func(kind wire.Kind, body []byte) bool {
				m, _ := decode(body)
				if kind == wire.Witness && m.kind == echo && m.asker == w.wards.nonce {
					c.echoes(&m)
					w.inbox.put(received{n.id, wire.ReturnAddress{Machine: n.id.FirstMachine()}, net.now, m, nil})
					return true
				}
				return kind == wire.Witness && m.kind == assent
			}
		}
		w.cfg.View.Write(func(v *view.State) { v.Keepers = &view.Keepers{ByGroup: v.Keepers.ByGroup, Unaware: unaware} })
		d := w.wards.ward(0)
		w.wards.suspectClosing(d)
		w.wards.beginLift(d)
		if net.run(time.Second); d.closed() == c.lifts {
			t.Errorf("%s: closed is %v", name, d.closed())
		}
	}
}
