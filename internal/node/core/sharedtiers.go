package core

import (
	"errors"

	"tidewater/internal/replication/mirror"
)

var errOwnTiers = errors.New("this machine builds its own word filters")

// askForTiers is a publisher's AskPartner. Only a machine that can take over needs the other's tiers, and one that has been purged must not have them.
func (r *replica) askForTiers(request []byte, done func([]byte, error)) {
	if r.Register == nil || !r.Register.Status().Open || r.errands.Link() == 0 || !r.Store.NeverPurged() {
		done(nil, errOwnTiers)
		return
	}
	r.errands.Call(mirror.ShareTiers, done, request)
}

// shareTiers serves the other machine's askForTiers.
func (r *replica) shareTiers(request []byte, reply func([]byte, error)) {
	if serve := func() { reply(r.Publisher.Share(request)) }; r.cfg.Background == nil {
		serve()
	} else {
		r.cfg.Background(serve)
	}
}
