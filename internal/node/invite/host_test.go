package invite

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"tidewater/internal/membership/roster"
	"tidewater/internal/membership/roster/rostertest"
	"tidewater/internal/node/steward"
)

// serve runs an invitation for crew. Its end function returns the number of admissions, and how it ended.
func serve(t *testing.T, lasts time.Duration) (_ Code, end func() (uint64, error)) {
	a := rostertest.New(3, 1)
	h, err := Open(Terms{Alliance: a.Roster.AllianceID(), Archive: "crew", Expires: time.Now().Add(lasts), Addr: "127.0.0.1:0"}, "127.0.0.1:0")
	want(t, err, "")
	ended := make(chan error, 1)
	go func() {
		ended <- h.Serve(t.Context(), Offer{}, func(_ context.Context, card steward.Card) (*roster.Roster, error) {
			if _, taken := a.Roster.ByArchive(card.Archive); !taken {
				a.Step(roster.Step{Action: roster.Admit, Archive: card.Archive, Key: card.Key, Addr: card.Addr})
			}
			return a.Roster, nil
		}, func(error) {})
	}()
	return h.Code, func() (uint64, error) {
		err := <-ended
		return a.Roster.Number - 1, err
	}
}

func newGuest(code Code, archive string) Guest {
	key, _, _ := ed25519.GenerateKey(nil)
	return Guest{
		Code: code, Store: func(*roster.Roster) error { return nil },
		Prepare: func(Offer) (steward.Card, error) {
			return steward.Card{Archive: archive, Key: key, Addr: roster.NoAddr(key)}, nil
		},
	}
}

func want(t *testing.T, err error, text string) {
	t.Helper()
	if (err == nil) != (text == "") || err != nil && !strings.Contains(err.Error(), text) {
		t.Fatalf("got %v, want %q", err, text)
	}
}

func TestACodeAdmitsOneKeyUnderOneName(t *testing.T) {
	code, end := serve(t, time.Hour)
	silent, err := net.Dial("tcp", code.Addr)
	want(t, err, "")
	defer silent.Close()
	otherSecret, otherHost := code, code
	otherSecret.secret[0]++
	otherHost.host[0]++
	want(t, newGuest(otherSecret, "crew").Join(t.Context()), "hung up")
	want(t, newGuest(otherHost, "crew").Join(t.Context()), "expected key")
	want(t, newGuest(code, "other").Join(t.Context()), "admits only crew")

	first := newGuest(code, "crew")
	dying, misled := first, first
	dying.Store = func(*roster.Roster) error { return errors.New("no power") }
	misled.Code.Alliance = sample.Alliance
	want(t, dying.Join(t.Context()), "no power")
	want(t, misled.Join(t.Context()), "the code's alliance")
	want(t, newGuest(code, "crew").Join(t.Context()), "works only once")
	want(t, first.Join(t.Context()), "")
	if admitted, err := end(); admitted != 1 || err != nil {
		t.Errorf("%d admissions, %v", admitted, err)
	}
}

func TestACodeExpires(t *testing.T) {
	code, end := serve(t, 2*time.Second)
	slow := newGuest(code, "crew")
	prepare := slow.Prepare
	slow.Prepare = func(o Offer) (steward.Card, error) {
		time.Sleep(time.Until(code.Expires) + time.Millisecond)
		return prepare(o)
	}
	want(t, slow.Join(t.Context()), "expired")
	if admitted, err := end(); admitted != 0 || !errors.Is(err, ErrExpired) {
		t.Errorf("%d admissions, %v", admitted, err)
	}
}
