// Package witness keeps a node's promises while it is silent, and across the loss of its disk.
//
// Each node has up to six witnesses. They store what it signs: which process speaks for it,
// how far it has written, its newest pledge and, under the pledge manifest, its newest manifest.
//
// As an owner, a node asks a read quorum of them at every start whether its disk is current
// (recovery.go). It has a write quorum store each pledge before it relies on it (pledging.go),
// and an addendum to its manifest before it replies to a write (rounds.go).
//
// As a witness, it stores the same for others (wardship.go, addenda.go). In its own manifest it vouches
// for their pledge numbers, and for the highest manifest of one that is silent (listing.go). After a
// start it abstains until the owner, or a read quorum of the other witnesses, has answered it (merge.go).
//
// A planner judges a silent node by what a read quorum of its witnesses vouch for (standing.go).
//
// The package is a core: it starts no goroutine and reads no clock.
package witness

import (
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/ratelimit"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
	"tidewater/internal/storage/store"
	"tidewater/internal/storage/vfs"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/view"
	"tidewater/internal/transport/wire"
)

// Publisher signs and vouches for the node's manifest, between Start and Halt.
type Publisher interface {
	Start(incarnation uint64)
	Halt()
	Version() manifest.Version
	SetStanding(pledge.Standing)
	Addendum(clock.Instant) (*manifest.Manifest, error)
}

// Config is what a Witness works with.
type Config struct {
	Self  wire.NodeID
	Key   ed25519.PrivateKey
	Chain *roster.Chain
	// Dialable says that other machines can reach the node at its address in the roster.
	Dialable bool
	// Setting is the kind of pledge that the operator asks for.
	Setting pledge.Kind
	// Mirror is the key of the mirror in the settings, or nil. MirrorLevel reports whether it has every write, and the next will wait for it.
	Mirror      ed25519.PublicKey
	MirrorLevel func() bool
	// Data lies in the data folder, and Home is the node's folder, which outlives it.
	Data, Home vfs.FS
	Store      *store.Store
	Publisher  Publisher
	View       *view.Table
	Net        wire.Net
	Rand       *rand.Rand
	// Wake asks for an early Tick, and WakeMaintain for a call of Maintain. Changed
	// says that the status or the pledge has moved. None of them may block.
	Wake, WakeMaintain, Changed func()
	// Announce sends the publisher's newest version on its way.
	Announce func()
	// Relay gossips another member's manifest, whose signature has been checked.
	Relay func(*manifest.Manifest)
}

// Witness is one node's part in the protocol, as owner and as witness of others.
// It is safe for concurrent use. Only Tick, Maintain and Close wait for a disk sync.
type Witness struct {
	cfg      Config
	signer   signer
	status   atomic.Pointer[Status]
	lineage  atomic.Pointer[lineage] // as saved
	inbox    inbox
	gate     gate
	reporter reporter
	rounds   rounds
	mark     *mark
	counts   counters
	doubted  atomic.Bool
	claimed  atomic.Bool
	settling atomic.Pointer[string]

	// mu serialises Tick and Close, and guards all below. Nothing that Tick decides
	// leaves this process until state is saved.
	mu       sync.Mutex
	roster   *roster.Roster
	state    state
	dirty    bool // state differs from its file
	wardship wardship
	owner
	shown shown
}

// Open loads a node's state and takes a new incarnation. The node is recovering until Status says otherwise.
func Open(cfg Config, now clock.Instant) (*Witness, error) {
	w := &Witness{cfg: cfg, roster: cfg.Chain.Current()}
	w.signer = signer{cfg.Key, contextOf(w.roster.Alliance())}
	w.rounds.w, w.inbox.budgets = w, map[wire.NodeID]ratelimit.Bucket{}
	w.settling.Store(new(storingPledge))
	var err error
	if w.state, err = loadState(cfg.Data); err != nil {
		return nil, err
	}
	if w.mark, err = openMark(cfg.Home); err != nil {
		return nil, err
	}
	w.takeSeat()
	if err = errors.Join(w.openWardship(now), w.openOwner(now)); err != nil {
		return nil, errors.Join(err, w.Close())
	}
	w.show(now, nil)
	return w, nil
}

// Tick handles what was received, and returns the time until it is due again.
func (w *Witness) Tick(now clock.Instant) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.followRoster(now)
	for _, in := range w.inbox.take() {
		if in.at.Mono > now.Mono { // a quorum's age counts up to its last reply
			now = in.at
		}
		switch in.kind {
		case echo:
			w.hearEcho(now, in.from, &in.message)
		case inquiry:
			w.hearInquiry(in.from, &in.message)
		case testimony:
			w.hearTestimony(in.from, &in.message)
		default:
			w.hearTell(now, in.from, &in.message)
		}
	}
	w.due = w.nextWatch
	w.stepRecovery(now)
	watching := now.Mono >= w.nextWatch
	if watching {
		w.watch(now)
	}
	w.stepPledge(now)
	w.stepDrop(now)
	if w.lookAtWards(now); w.phase == checked {
		w.dueBy(w.wardship.nextLook)
	}
	w.noteSettling(now)

	err := w.save()
	w.show(now, err)
	if err != nil {
		w.wardship.replies, w.wardship.relays = nil, nil // they are asked for again
		return retryMost
	}
	w.sendReplies()
	w.sendTells(now)
	w.dueBy(w.rounds.tend(now, w.shown.standing.Own, watching))
	if at, waiting := w.sendReport(now); waiting {
		w.dueBy(at)
	}
	return max(min(w.due, w.nextWatch)-now.Mono, 0)
}

// dueBy asks for the next Tick no later than at.
func (w *Witness) dueBy(at time.Duration) { w.due = min(w.due, at) }

// save makes durable whatever the next outputs rest on.
func (w *Witness) save() error {
	if err := w.mark.reserve(w.reservation); err != nil {
		return err
	}
	if err := w.saveAddenda(); err != nil { // first, since the state may say that a ward is in doubt no more
		return err
	}
	return w.saveState()
}

func (w *Witness) saveState() error {
	if !w.dirty {
		return nil
	}
	w.state.Generation++
	if err := w.state.save(w.cfg.Data); err != nil {
		return err
	}
	w.counts.saves.Add(1)
	saved := slices.Clip(w.state.Lineage)
	w.lineage.Store(&saved)
	if w.accepting && w.begun() {
		if err := clearAcceptance(w.cfg.Home); err != nil {
			return err
		}
		w.accepting = false
	}
	if err := w.mark.noteGeneration(w.state.Generation); err != nil {
		return err
	}
	w.dirty = false
	return nil
}

// RosterChanged has the next Tick look at the chain again.
func (w *Witness) RosterChanged() { w.cfg.Wake() }

// Claimed reports whether this process may have told a witness that it speaks for the node's key.
func (w *Witness) Claimed() bool { return w.claimed.Load() }

// Doubt has the next Tick check the disk afresh.
func (w *Witness) Doubt() {
	w.doubted.Store(true)
	w.cfg.Wake()
}

// Close syncs what is otherwise synced lazily.
func (w *Witness) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.gate.refuse(ErrRecovering)
	return errors.Join(w.mark.file.close(), w.wardship.heard.close(), w.wardship.log.close())
}

// Stats counts what a Witness has done since Open.
type Stats struct {
	Pledges  uint64 // committed as owner
	Replaced uint64 // witnesses dropped for silence or removal
	Reports  uint64 // rounds that told witnesses the write sequence
	Saves    uint64 // of the state file
	Forged   uint64 // messages that held a stamp which its owner never signed
	Rounds   uint64 // addenda that a write quorum has stored
	Addenda  uint64 // sent, to one witness each
	Syncs    uint64 // of the log of other members' addenda
	Merges   uint64 // owners vouched for again on the word of their other witnesses
}

type counters struct{ pledges, replaced, reports, saves, forged, rounds, addenda, syncs, merges atomic.Uint64 }

// Stats returns the counters.
func (w *Witness) Stats() Stats {
	c := &w.counts
	return Stats{
		c.pledges.Load(), c.replaced.Load(), c.reports.Load(), c.saves.Load(), c.forged.Load(),
		c.rounds.Load(), c.addenda.Load(), c.syncs.Load(), c.merges.Load(),
	}
}
