package steward

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"strings"
	"testing"

	"tidewater/internal/membership/roster"
)

func TestACharterTakesTheCardsOfMirrors(t *testing.T) {
	key := func(b byte) ed25519.PublicKey { return bytes.Repeat([]byte{b}, ed25519.PublicKeySize) }
	guest, host := Card{Archive: "guest", Key: key(1), Addr: "guest.example.org:1"}, Card{Archive: "host", Key: key(2), Addr: "host.example.org:1"}
	mirror := Card{Archive: "guest", Key: guest.Key, Host: host.Key, Mirror: roster.Mirror{Key: key(3), Addr: roster.HostedAddr(key(3), host.Key)}}
	dialled := mirror
	dialled.Mirror.Addr = "spare.example.org:1"
	dir := t.TempDir()
	if _, err := Init(dir); err != nil {
		t.Fatal(err)
	}
	for why, cards := range map[string][]Card{
		"that of its node": {host, mirror}, "only one": {guest, host, mirror, mirror}, "no founder": {guest, mirror}, "who hosts": {guest, host, dialled},
	} {
		if _, err := Found(dir, "Bay", nil, cards); !strings.Contains(fmt.Sprint(err), why) {
			t.Errorf("want %q, got: %v", why, err)
		}
	}
	book, err := Found(dir, "Bay", nil, []Card{mirror, guest, host})
	if err != nil {
		t.Fatal(err)
	}
	if r := book.Roster; len(r.Members) != 2 || !mirror.IsIn(r) || len(r.GuestsOf(&r.Members[1])) != 1 {
		t.Errorf("the members are %+v", r.Members)
	}
	step, err := dialled.MirrorAdmission(book.Roster)
	if err = errors.Join(err, book.Sign(step)); err != nil {
		t.Fatal(err)
	}
	if r := book.Roster; len(r.GuestsOf(&r.Members[1])) != 1 {
		t.Error("the mirror lost its host when it got an address")
	}
}
