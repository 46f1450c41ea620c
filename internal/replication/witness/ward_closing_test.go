package witness

import (
	"slices"
	"testing"
	"time"
)

func TestAClosingIsShownOnlyOnceSavedAndOutlastsARestart(t *testing.T) {
	net, owner := witnessedNet(t, 7)
	owner.mustBegin("a")
	net.run(time.Second)
	w := net.nodes[1]
	d, version := w.wards.ward(0), w.roster.Version()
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
	w.wards.closeWard(w.wards.ward(0), w.roster.Version())
	if w.prepareParting(); slices.Contains(w.leaves, 0) || !slices.Contains(w.leaves, 2) {
		t.Errorf("it consents for %v", w.leaves)
	}
}
