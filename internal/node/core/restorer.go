package core

import (
	"crypto/ed25519"
	"math"

	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
	"tidewater/internal/replication/datadir"
	"tidewater/internal/replication/mirror"
	"tidewater/internal/replication/register"
	"tidewater/internal/replication/witness"
	"tidewater/internal/storage/entry"
	"tidewater/internal/storage/store"
)

// restorer is a mirror.Restorer that knows what the node's own folder says of its past, and notes there what the mirror shows.
type restorer struct {
	*mirror.Restorer
	leftBehind error // ends the process; see witness.Origin
}

func newRestorer(cfg *ProcessConfig, refill bool) (*restorer, error) {
	acknowledged, err := witness.ReadAcknowledged(cfg.Home)
	if err != nil {
		return nil, err
	}
	origin, err := witness.ReadOrigin(cfg.Home, false) // only for LeftBehind, which a folder of an earlier release never is
	if err != nil {
		return nil, err
	}
	chain, _ := roster.OpenChain(cfg.Home, cfg.Roster) // Opening says why there is none
	lastWrite := acknowledged.Seq()
	if !acknowledged.Known() { // so any write that either disk shows may have been acknowledged
		lastWrite = math.MaxUint64
	}
	r := new(restorer)
	r.Restorer = mirror.NewRestorer(mirror.RestorerConfig{
		Data: cfg.Data, Acknowledged: lastWrite, Refill: refill, Accepting: acknowledged.Accepting(), Mirrored: acknowledged.Mirrored(), Outrun: acknowledged.Outrun(),
		Foreign: chain != nil && !acknowledged.GivesUpMirror() && isMember(cfg.Key, chain.Current()) && HasForeignLog(cfg.Data, cfg.Key, chain.Current()), Chain: chain, Mend: cfg.Mend, Background: cfg.Background, Wake: cfg.Wake, Log: cfg.Log,
		Witnessed: chain != nil && cfg.Pledge == pledge.Manifest && len(chain.Current().Members) > pledge.MinWitnesses && witness.PledgesManifest(cfg.Data),
		Behind:    func(seq uint64) error { return witness.NoteBehind(cfg.Home, seq) },
		Replacing: func() error {
			withdrawn, err := witness.WithdrawAcceptance(cfg.Home)
			if withdrawn {
				cfg.Log.Warn("the earlier accept-loss no longer holds, since it was for the former data")
			}
			return err
		},
		Overtaken: func() error {
			if chain == nil || acknowledged.WentBack(cfg.Data) { // the later process may then have run here
				return nil
			}
			if self, err := chain.Current().Own(cfg.Key); err == nil {
				r.leftBehind = origin.LeftBehind(self)
			}
			return r.leftBehind
		},
	})
	return r, nil
}

// isMember is false for a node that will not open, and whose roster is therefore not for its mirror to take.
func isMember(key ed25519.PrivateKey, r *roster.Roster) bool {
	_, err := r.Own(key)
	return err == nil
}

// HasForeignLog reports whether a data folder has an open register from under another key or charter.
func HasForeignLog(data vfs.FS, key ed25519.PrivateKey, r *roster.Roster) bool {
	mark, _ := store.LastMark(vfs.Sub(data, datadir.StoreDir)) // the Restorer meets any damage too
	return isForeign(mark, key, r)
}

func isForeign(mark entry.Mark, key ed25519.PrivateKey, r *roster.Roster) bool {
	archive := register.Archive{Alliance: r.Alliance(), First: register.KeyOf(key.Public().(ed25519.PublicKey))}
	return archive.Foreign(mark)
}

// checkForeignLog stands in for the restorer of a node that has no mirror any more.
func (m *Member) checkForeignLog() error {
	if m.cfg.Mirror != nil || !isForeign(m.Store.Mark(), m.cfg.Key, m.cfg.Chain.Current()) {
		return nil
	}
	acknowledged, err := witness.ReadAcknowledged(m.cfg.Home)
	if err == nil && !acknowledged.GivesUpMirror() {
		return mirror.ErrForeign
	}
	return err
}
