package sim

import (
	"strings"
	"testing"
)

// Both disks lose a write from before the pairing. The entry that closes the lost register then takes that write's number.
func TestTheTokenOfALostWriteIsNotMetByARegistersEntry(t *testing.T) {
	t.Parallel()
	s := tell(t, "found size=7; copy n0; write n0 id=a text=survey; new-mirror n0; start m0; kill n0; start n0; admit-mirror m0 / n1; advance by=60s; "+
		"write n0 id=b text=survey unheard; advance by=15s; rollback n0 machine; wipe m0 machine; start n0 m0; advance by=30s; "+
		"accept-loss n0; start n0; advance by=30s; accept-loss n0; start n0; advance by=60s; search n1 text=survey of=a0000; search n1 text=survey of=a0000 after")
	if got := s.out.String(); s.Err() != nil || !strings.Contains(got, "found [n0/first]\nsearch n1: partial") {
		t.Error(got, s.Err())
	}
}
