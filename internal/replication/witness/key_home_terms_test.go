package witness

import (
	"crypto/ed25519"
	"testing"
	"time"

	"tidewater/internal/base/vfs"
)

func TestAClaimCarriesItsTermsInAFormThatEarlierReleasesRead(t *testing.T) {
	by := signer{ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), "test"}
	for _, terms := range []homeTerms{{}, {Lease: time.Second}, {Owed: time.Hour}, {MaxHomeLease, MaxHomeLease + time.Minute, HardwareOf("a", "b", "b", "c", "d", "e")}} {
		sent := message{stamps: [slots]stamp{claim: by.sign(claim, stamp{Witnesses: terms.encode()})}}
		if got, err := decode(sent.encode()); err != nil || claimantOf(got.stamps[claim]).homeTerms != terms || !got.knowsHomeLeases {
			t.Errorf("%+v became %+v, %v", terms, got, err)
		}
	}
}

func TestAnEarlierReleaseReplacesOnlyAClaimThatItWouldOweNothing(t *testing.T) {
	here, rebooted := NewPlace("m", "boot", "key", "folder"), NewPlace("m", "later", "key", "folder")
	for _, c := range []struct {
		held homeTerms
		at   Place
		want bool
	}{{homeTerms{}, rebooted, true}, {homeTerms{Lease: time.Hour}, here, true}, {homeTerms{Lease: time.Hour}, rebooted, false}, {homeTerms{Owed: time.Hour}, here, false}} {
		m := message{stamps: [slots]stamp{claim: {Minor: uint64(c.at)}}}
		if got := m.mayReplace(stamp{Minor: uint64(here), Witnesses: c.held.encode()}); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestNotesThatTellOfAHomeLeaseHaveALaterFormat(t *testing.T) {
	home := vfs.NewMem()
	for _, owed := range []time.Duration{time.Hour, 0} {
		err := updateNotes(home, func(n *notes) { n.Removals, n.Home.Owed = 1, owed })
		n, errRead := readNotes(home)
		if refused := vfs.CheckFormat(home, notesFile, plainNotesFormat) != nil; err != nil || errRead != nil || n.Home.Owed != owed || refused != (owed > 0) {
			t.Errorf("owing %v: read %+v, %v, %v; release 0.5.0 refuses it: %v", owed, n, err, errRead, refused)
		}
	}
}
