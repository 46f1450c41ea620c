package invite

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net"
	"time"

	"tidewater/internal/membership/roster"
	"tidewater/internal/node/steward"
	"tidewater/internal/transport/mtls"
)

// callTime is how long a guest waits for a steward that dials.
const callTime = 30 * time.Second

var errCutShort = errors.New("the steward's command stopped answering. Run this command again with the same folder, and with a new code if that command has ended")

// Guest is the newcomer's end of an invitation.
type Guest struct {
	Code Code
	// Listen is what to bind if the steward dials.
	Listen string
	// Prepare returns the card of a folder that is on disk. After a failure it must give the same one.
	Prepare func(Offer) (steward.Card, error)
	// Store puts the roster into that folder.
	Store func(*roster.Roster) error
}

// Join makes one attempt.
func (g Guest) Join(ctx context.Context) error {
	conn, err := g.meet(ctx)
	if err != nil {
		return cmp.Or(ctx.Err(), err)
	}
	t := newTalk(ctx, conn, hostBytes) // with no deadline, since admissions take turns; TCP notices a host that is gone
	defer t.end()
	var offer Offer
	if t.Decode(&offer) != nil {
		return cmp.Or(ctx.Err(), errors.New("the steward's command hung up, as it does once the code has been used or has expired"))
	}
	card, err := g.Prepare(offer)
	if err != nil {
		return err
	}
	var v verdict
	if t.Encode(card) != nil || t.Decode(&v) != nil {
		return cmp.Or(ctx.Err(), errCutShort)
	}
	if v.Refusal != "" {
		return fmt.Errorf("the steward's command says %.1000q. Keep the folder, and run this command again once that is mended", v.Refusal)
	}
	members, err := roster.ParseFile(v.Roster)
	if err != nil || members.AllianceID() != g.Code.Alliance || !card.IsIn(members) {
		return errors.Join(errors.New("the steward sent no roster that admits this folder to the code's alliance"), err)
	}
	if err := g.Store(members); err != nil {
		return err
	}
	_ = t.Encode(true) // the folder has joined, whether or not the host hears of it
	return nil
}

func (g Guest) meet(ctx context.Context) (conn net.Conn, err error) {
	c := g.Code
	key, err := c.guestKey()
	if err != nil {
		return nil, err
	}
	config, err := mtls.Config(key, protocol, func(shown ed25519.PublicKey) bool { return pinOf(shown) == c.host })
	if err != nil {
		return nil, err
	}
	if c.StewardDials {
		var listener net.Listener
		if listener, err = net.Listen("tcp", g.Listen); err != nil {
			return nil, err
		}
		defer listener.Close()
		ctx, cancel := context.WithTimeout(ctx, callTime)
		defer cancel()
		if conn, err = accept(ctx, listener, config).next(ctx); err != nil {
			err = fmt.Errorf("it did not call within %v", callTime)
		}
	} else {
		conn, err = dial(ctx, c.Addr, config)
	}
	switch {
	case err == nil:
		return conn, nil
	case time.Now().After(c.Expires): // the host's clock decides, and this one only explains
		return nil, fmt.Errorf("%w, at %s: ask the steward for another", ErrExpired, c.Expires.Format(time.RFC1123))
	}
	return nil, fmt.Errorf("found no `tidewater steward invite` for this code (%w). Either the code has been used, or that command was stopped, "+
		"or a firewall or NAT is in the way to %s", err, c.Addr)
}
