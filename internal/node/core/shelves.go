package core

import (
	"crypto/ed25519"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/replication/register"
	"tidewater/internal/storage/adopter"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/shelf/layout"
	"tidewater/internal/storage/shelf/shelver"
	"tidewater/internal/storage/store"
)

// shelfHost returns Config.Shelves, or a host that reaches no shelf.
func (cfg *Config) shelfHost() shelf.Host {
	if cfg.Shelves == nil {
		return shelf.Isolated()
	}
	return cfg.Shelves
}

// openShelver needs the Store and the Publisher. Other is the key of the archive's other machine, or nil.
func (r *replica) openShelver(other ed25519.PublicKey, authority func() (bool, uint64, uint64), newWrite func([]store.Op, time.Duration, func()) *Write) {
	heads := []layout.Key{layout.Key(r.cfg.Key.Public().(ed25519.PublicKey))}
	if other != nil {
		heads = append(heads, layout.Key(other))
	}
	r.Shelver = shelver.New(shelver.Config{
		Store: r.Store, Host: r.cfg.Shelves, Home: r.cfg.Home, Log: r.cfg.Log, Authority: authority, Heads: heads, Widen: r.Publisher.WidenBy,
		WantLead: func() { _ = r.Register.Admit(0) }, // it refuses, and takes note
		Write:    r.writerOf(newWrite),
	})
}

// openAdopter needs the Store and the Publisher.
func (m *Member) openAdopter() {
	if m.cfg.Shelves != nil {
		m.Adopter = adopter.New(adopter.Config{
			Store: m.Store, Dir: vfs.Sub(m.cfg.Home, adopter.Folder), Host: m.cfg.Shelves, Log: m.cfg.Log, Write: m.writerOf(m.NewWrite), Widen: m.Publisher.WidenBy,
		})
	}
}

// writerOf returns what writes one op of the archive's own, and waits for that.
func (r *replica) writerOf(newWrite func([]store.Op, time.Duration, func()) *Write) func(store.Op, func() bool) (uint64, error) {
	return func(op store.Op, stop func() bool) (uint64, error) {
		woken := r.cfg.Shelves.NewSignal()
		return finish(newWrite([]store.Op{op}, 0, woken.Notify), woken, stop)
	}
}

// finish takes a write that deletes nothing through all its steps.
func finish(w *Write, woken shelf.Signal, stop func() bool) (seq uint64, err error) {
	for w.State() < Holding {
		if wait := w.Step(); wait > 0 && stop() {
			w.Abandon()
		} else if wait > 0 {
			woken.Wait(min(wait, linkPoll))
		}
	}
	ack, err := w.Outcome()
	return ack.Token.Seq, err
}

// authority is a shelver.Config's, for a machine in a register.
func (r *replica) authority() (leads bool, epoch, floor uint64) {
	s := r.Register.Status()
	return s.State == register.Leading, s.Epoch, s.Floor
}

// authority also covers a node outside a register. Its writes are final once they are acknowledged.
func (m *Member) authority() (leads bool, epoch, floor uint64) {
	if m.paired() {
		return m.replica.authority()
	}
	status := m.Witness.Status()
	return status.Writes && m.Reads() == nil, max(status.Incarnation, m.Register.Status().Epoch), m.Store.Seq()
}

// Shelver returns the one that serves the present store, or nil if the mirror has none.
func (m *Mirror) Shelver() *shelver.Shelver { return m.serving.Load().Shelver }
