package invite

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"tidewater/internal/membership/roster"
	"tidewater/internal/node/steward"
	"tidewater/internal/transport/mtls"
)

// An attempt to join is four JSON values:
//
//  1. The host, which is the steward's command, sends an Offer.
//  2. The guest makes its folder, and sends its steward.Card.
//  3. The host admits that, and sends a verdict.
//  4. The guest stores the roster, and sends true.
//
// A guest that fails at any point begins again with the same card. The host ends only after the last value.

// Offer is what a newcomer needs to make its folder.
type Offer struct {
	// Holder is the only key that the code still admits, or nil if it is unused.
	Holder ed25519.PublicKey `json:"holder,omitzero"`
	// Barred are the keys that the archive had before, which can never be admitted again.
	Barred []ed25519.PublicKey `json:"barred,omitzero"`
	// NodeKey is the key of the node of an invited mirror.
	NodeKey ed25519.PublicKey `json:"node_key,omitzero"`
	// Places is a file of named places, if there is one to pass on.
	Places []byte `json:"places,omitzero"`
	// Thesaurus is a CSV file of equivalent terms, likewise.
	Thesaurus []byte `json:"thesaurus,omitzero"`
}

type verdict struct {
	Roster  []byte `json:"roster,omitzero"`
	Refusal string `json:"refusal,omitzero"`
}

const (
	// MaxPlaces bounds Offer.Places and Offer.Thesaurus together.
	MaxPlaces = 32 << 20
	// The most that each end may send.
	hostBytes, guestBytes = 2 * MaxPlaces, 16 << 10
	// guestTime is how long the host waits for each value of a guest, which may be fetching the places on a slow line.
	guestTime = 5 * time.Minute
)

// Reasons why a code admits nobody.
var (
	ErrExpired = errors.New("the code has expired")
	ErrUsed    = errors.New("the code has been used by another folder, and works only once. If that was you, run this command with " +
		"that folder's --dir. If not, tell the steward")
)

// Host is the steward's end of one invitation.
type Host struct {
	Code Code

	config   *tls.Config
	listener net.Listener // nil if the steward dials
}

// Open makes a code. Unless the steward dials, it binds listen, and a port of 0 in the terms becomes the one that it got.
func Open(terms Terms, listen string) (*Host, error) {
	public, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	terms.Expires = terms.Expires.Round(0) // by the wall clock, which also runs while a laptop sleeps
	h := &Host{Code: Code{Terms: terms, host: pinOf(public)}}
	_, _ = rand.Read(h.Code.secret[:]) // it never fails
	guest, err := h.Code.guestKey()
	if err != nil {
		return nil, err
	}
	if h.config, err = mtls.Config(key, protocol, func(shown ed25519.PublicKey) bool { return shown.Equal(guest.Public()) }); err != nil {
		return nil, err
	}
	if terms.StewardDials {
		return h, nil
	}
	if h.listener, err = net.Listen("tcp", listen); err != nil {
		return nil, fmt.Errorf("%w. Each open invitation needs a port of its own", err)
	}
	if name, port, _ := net.SplitHostPort(terms.Addr); port == "0" {
		_, port, _ = net.SplitHostPort(h.listener.Addr().String())
		h.Code.Addr = net.JoinHostPort(name, port)
	}
	return h, nil
}

// Admitter admits a card's machine, unless that has been done, and returns a roster that has it.
type Admitter func(context.Context, steward.Card) (*roster.Roster, error)

// Serve hears guests, one at a time, until one has stored its roster, the code expires or ctx ends. It passes the error of each
// failed attempt to failed. The code is void once it has returned.
func (h *Host) Serve(ctx context.Context, offer Offer, admit Admitter, failed func(error)) error {
	valid, cancel := context.WithDeadline(ctx, h.Code.Expires)
	defer cancel()
	next := func(ctx context.Context) (net.Conn, error) { return keepDialling(ctx, h.Code.Addr, h.config) }
	if h.listener != nil {
		defer h.listener.Close()
		next = accept(valid, h.listener, h.config).next
	}
	for {
		conn, err := next(valid)
		if err != nil {
			return cmp.Or(ctx.Err(), ErrExpired)
		}
		switch err = h.hear(ctx, conn, &offer, admit); {
		case err == nil || errors.Is(err, ErrExpired):
			return err
		case ctx.Err() == nil:
			failed(err)
		}
	}
}

func (h *Host) hear(ctx context.Context, conn net.Conn, offer *Offer, admit Admitter) error {
	t := newTalk(ctx, conn, guestBytes)
	defer t.end()
	ask := func(question, answer any) bool {
		return conn.SetDeadline(time.Now().Add(guestTime)) == nil && t.Encode(question) == nil && t.Decode(answer) == nil
	}
	var card steward.Card
	if !ask(offer, &card) {
		return fmt.Errorf("%s has the code, and left without sending a card", conn.RemoteAddr())
	}
	var members *roster.Roster
	err := h.spend(offer, card)
	if err == nil {
		members, err = admit(ctx, card)
	}
	if err != nil {
		ask(verdict{Refusal: err.Error()}, new(bool))
		return err
	}
	if !ask(verdict{Roster: members.File()}, new(bool)) {
		return fmt.Errorf("%s left before it said that it has the roster", conn.RemoteAddr())
	}
	return nil
}

// spend gives the code to the first key whose card fits it, for good. That comes before anything is signed, since an
// admission that fails may still take effect.
func (h *Host) spend(offer *Offer, card steward.Card) error {
	if time.Now().After(h.Code.Expires) {
		return ErrExpired
	}
	err := h.Code.Allows(*offer, card)
	if err == nil {
		offer.Holder = card.MachineKey()
	}
	return err
}

// Allows returns an error unless an invitation admits a card.
func (t Terms) Allows(offer Offer, card steward.Card) error {
	switch has := (Terms{Archive: card.Archive, Mirror: card.Mirror.Key != nil}); {
	case has.Archive != t.Archive || has.Mirror != t.Mirror:
		return fmt.Errorf("the code admits only %s, and the folder is that of %.80q", t.Newcomer(), has.Newcomer())
	case card.Alliance != "" && card.Alliance != t.Alliance:
		return errors.New("the folder was made to join another alliance")
	case slices.ContainsFunc(offer.Barred, func(key ed25519.PublicKey) bool { return key.Equal(card.MachineKey()) }):
		return errors.New("a steward has removed this folder's key, which cannot come back. Move the folder away or give another --dir, and run this command again")
	case offer.Holder != nil && !offer.Holder.Equal(card.MachineKey()):
		return ErrUsed
	}
	return nil
}
