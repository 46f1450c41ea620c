package core

import (
	"math"

	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
	"tidewater/internal/membership/witness"
	"tidewater/internal/storage/mirror"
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
		Data: cfg.Data, Acknowledged: lastWrite, Refill: refill, Chain: chain, Mend: cfg.Mend, Background: cfg.Background, Wake: cfg.Wake, Log: cfg.Log,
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
