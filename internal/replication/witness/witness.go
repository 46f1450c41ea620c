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
	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
	"tidewater/internal/replication/register"
	"tidewater/internal/storage/store"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/view"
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
	Place Place
	// Machine is a further hash of the machine's name in Place, or 0; see MachineOf.
	Machine wire.NodeID
	// System stands for that name less the host name, or is 0; see SystemOf.
	System uint64
	// Setting is the kind of pledge that the operator asks for. Writes are witnessed under each. Sealed refuses every write but deletes.
	Setting pledge.Kind
	Sealed  bool
	// HomeLease is how long the node may answer its own clients after its last lease. One with a Mirror has none.
	HomeLease time.Duration
	Hardware  Hardware
	// Region is the name in the settings, or empty.
	Region string
	// Mirror is the key of the mirror in the settings, or nil. MirrorLevel reports whether that mirror has every write
	// so far, and later writes will wait for it. It also gives Stats.Saves as of the state file that the mirror has.
	Mirror      ed25519.PublicKey
	MirrorLevel func() (level bool, saves uint64)
	// MirrorStraight reports whether that mirror is connected through no relay, and has answered since the roster last changed.
	MirrorStraight func() bool
	// MirrorPairs reports whether that mirror can keep a register. Writing reports whether any
	// write that Admit has let in is still waiting for other machines.
	MirrorPairs, Writing func() bool
	Register             *register.Machine
	// Courier is that of the Register, and signs the manifests.
	Courier *Courier
	// Memory is the process's target in bytes, or zero for the default.
	Memory int64
	// Data lies in the data folder. Home is the node's folder, which holds the key and stays when the data is replaced.
	Data, Home vfs.FS
	// Runtime is nil, or lies in the machine's memory: it outlasts a process, and goes with the boot.
	Runtime vfs.FS
	Store   *store.Store
	View    *view.Table
	Net     wire.Net
	Rand    *rand.Rand
	// Wake asks for an early Tick. Changed says that the status or the pledge has moved. Neither may block.
	Wake, Changed func()
	// Stop asks for the process to end, and says why. It must not block.
	Stop func(error)
	// Failed, if not nil, is told of errors that the Status does not show.
	Failed func(error)
	// Announce starts gossiping the publisher's newest version at once.
	Announce func()
	// Relay gossips another member's manifest, whose signature has been checked.
	Relay func(*manifest.Manifest)
}

func (c *Config) publicKey() ed25519.PublicKey { return c.Key.Public().(ed25519.PublicKey) }

// Witness is one node's part in the protocol, as owner and as witness of others.
//
// Receive queues messages. Each Tick handles them, saves what has changed, updates the status and the manifest, and
// only then sends. Writes do not wait for a Tick: they call Admit, then Committed, then Ticket.Step.
//
// It is safe for concurrent use. Only Tick and Close wait for a disk sync, and Committed if the node is alone.
type Witness struct {
	Home HomeLease

	cfg          Config
	signer       signer
	status       atomic.Pointer[Status]
	lineage      atomic.Pointer[lineage] // as saved
	inbox        inbox
	gate         gate
	reporter     reporter
	mirrorLeases mirrorLeases
	mark         *mark
	shownFrom    time.Duration // set only by Open
	counts       counters
	doubted      atomic.Bool            // set by Doubt, and cleared by the next Tick
	claimed      atomic.Bool            // see Claimed
	warmingUp    atomic.Pointer[string] // see WarmingUp

	// mu serialises Tick and Close, and guards all below. Nothing that Tick decides
	// leaves this process until state is saved.
	mu    sync.Mutex
	state liveState
	notes notes // as saved
	wards Wards
	owner
	shown shown

	// The owner's parts. Each alone changes its own state, and knows only parts above it.
	alarm      alarm
	member     membership
	pledges    pledgeChain
	mirrors    mirrorNames
	panel      panel
	poller     poller
	chooser    chooser
	succession succession
	lessee     lessee
	outdating  outdating // mu guards all but its atomic
	resumer    resumer   // its trail is set only by Open
	pairer     pairer
	evidence   evidence
	vouchWatch vouchWatch
	binding    binding
}

// newWitness gives each part the others that it reads. None has the Witness itself.
func newWitness(cfg Config) *Witness {
	w := &Witness{cfg: cfg, member: membership{cfg.Self, cfg.Chain.Current()}}
	w.signer = signer{cfg.Key, contextOf(w.member.roster.Alliance())}
	w.pledges = pledgeChain{cfg: &w.cfg, member: &w.member, signer: w.signer, state: &w.state}
	w.mirrors = mirrorNames{cfg: &w.cfg, alarm: &w.alarm, member: &w.member, pledges: &w.pledges, state: &w.state}
	w.panel = panel{cfg: &w.cfg, alarm: &w.alarm, member: &w.member, pledges: &w.pledges, claim: &w.claim}
	asker := cfg.Register.Process()
	w.poller = poller{cfg: &w.cfg, alarm: &w.alarm, member: &w.member, pledges: &w.pledges, panel: &w.panel, asker: asker}
	w.chooser = chooser{cfg: &w.cfg, alarm: &w.alarm, member: &w.member, pledges: &w.pledges, panel: &w.panel, question: w.poller.question}
	w.succession = succession{alarm: &w.alarm, pledges: &w.pledges, panel: &w.panel}
	w.lessee = lessee{cfg: &w.cfg, alarm: &w.alarm, pledges: &w.pledges, panel: &w.panel, asker: asker}
	w.outdating = outdating{alarm: &w.alarm, pledges: &w.pledges, mirrors: &w.mirrors}
	w.resumer = resumer{cfg: &w.cfg, member: &w.member, notes: &w.notes}
	w.pairer = pairer{cfg: &w.cfg, member: &w.member, pledges: &w.pledges, lineage: &w.state.Lineage, request: &w.acceptance, logged: cfg.Register.Status().Stance}
	w.evidence = evidence{cfg: &w.cfg, member: &w.member, pledges: &w.pledges, panel: &w.panel, paired: w.pairer.paired, state: &w.state.state, notes: &w.notes, marked: &w.reservation}
	w.vouchWatch = vouchWatch{home: cfg.Home}
	w.binding = binding{cfg: &w.cfg}
	return w
}

// Open loads a node's state and takes a new incarnation. The node is recovering until Status says otherwise.
func Open(cfg Config, now clock.Instant) (*Witness, error) {
	w := newWitness(cfg)
	w.inbox.budgets = map[wire.MachineID]ratelimit.Bucket{}
	w.warmingUp.Store(new(storingPledge))
	if err := w.state.open(cfg.Data, cfg.Home); err != nil {
		return nil, err
	}
	origin, err := ReadOrigin(cfg.Home, len(w.member.roster.Members) == 1)
	if err != nil {
		return nil, err
	}
	if origin.copied { // the folder that it was copied from may have gone on
		if err = cfg.Store.NoteGoingBack(); err != nil {
			return nil, err
		}
	}
	if w.notes, err = readNotes(cfg.Home); err != nil {
		return nil, err
	}
	if w.mark, err = openMark(cfg.Home, origin.copied); err != nil {
		return nil, err
	}
	if err = w.binding.open(&w.member, w.state.Writer); err != nil {
		return nil, errors.Join(err, w.mark.file.close())
	}
	w.evidence.open(origin)
	w.takeSeat()
	w.mark.trail = w.resumer.open(now, &w.mark.markValues, origin.copied)
	if err = errors.Join(w.openWards(now), w.openOwner(now)); err != nil {
		return nil, errors.Join(err, w.Close())
	}
	w.resumer.takeUp()
	if err = w.keepResumeNote(now); err != nil {
		return nil, errors.Join(err, w.Close())
	}
	w.show(now, nil)
	return w, nil
}

// openWards also finds whether the data folder is an earlier copy.
func (w *Witness) openWards(now clock.Instant) error {
	node := wardsNode{
		members: w.member.members, voice: w.voice, originalVotedUntil: w.succession.originalVotedUntil, outrunsOriginalsWrites: w.succession.outrunsOriginalsWrites,
		sawAllOf: w.sawAllOf, knowsAllAdmissions: w.knowsAllAdmissions, heardTell: w.panel.heardTell, outgrewJuries: w.poller.outgrewJuries,
	}
	w.wards = Wards{cfg: &w.cfg, node: node, signer: w.signer, counts: &w.counts, state: &w.state.state, mark: w.mark, notes: &w.notes}
	whole, err := w.wards.open(now)
	if err != nil {
		return err
	}
	w.wentBack = w.state.Generation < w.mark.generation
	old := !whole || w.wentBack
	if old || w.wards.strays || w.state.Generation == 0 {
		err = errors.Join(w.resumer.save(nil), w.notes.update(w.cfg.Home, func(n *notes) { n.ForgotUpTo = 0 }))
	}
	if err != nil || !old {
		return err
	}
	w.state.Generation = max(w.state.Generation, w.mark.generation)
	w.wards.doubt(whole)
	return w.saveState() // before the log is written afresh, which would hide that it was old
}

// unsaved reports whether the state differs from its file.
func (w *Witness) unsaved() bool { return w.state.dirty || w.wards.dirty }

// Tick handles what was received, and returns the time until it is due again.
func (w *Witness) Tick(now clock.Instant) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.pairer.look()
	w.followRoster(now)
	for _, in := range w.inbox.take() {
		if in.at.Mono > now.Mono { // a quorum's age counts up to its last reply
			now = in.at
		}
		w.hear(now, &in)
	}
	w.alarm.set(w.nextWatch)
	w.stepRecovery(now)
	w.hearPostponed(now)
	watching := now.Mono >= w.nextWatch
	if watching {
		w.watch(now)
	}
	w.chooser.stepMove(now, w.phase, w.wards.notice.given())
	w.wards.setGeneral(w.chooser.mover.general())
	w.stepPledge(now)
	w.mirrors.stepDrop(now, w.phase, w.pairer.logged.Dismissed, w.shown.standing.Own)
	w.outdating.step(now)
	w.stepLease(now)
	w.stepHomeLease(now)
	if w.phase == checked {
		w.wards.lookAtWards(now)
		w.alarm.dueBy(min(w.wards.nextLook, w.wards.stepLifts(now)))
		w.wards.change = w.wards.juror.look(now, w.cfg.View, w.member.roster) || w.wards.change
	}
	w.alarm.dueBy(w.wards.tendRegisters(now))
	w.noteWarmUp(now)

	err := w.save(now)
	err = errors.Join(err, w.keepResumeNote(now))
	if w.show(now, err); err != nil || w.wards.unlogged {
		w.wards.replies, w.wards.reports = nil, nil // they are asked for again
		w.alarm.dueBy(now.Mono + retryMost)
	}
	if err != nil {
		w.wards.relays = nil
		w.lessee.sendRenewals(now, w.pairer.paired()) // which rest on nothing that is unsaved
		return retryMost
	}
	w.wards.sendReplies(w.echoes(now))
	w.lessee.sendRenewals(now, w.pairer.paired())
	w.tellWitnesses(now)
	if watching && w.shown.started != 0 {
		w.cfg.Register.Refresh()
	}
	return max(min(w.alarm.due, w.nextWatch)-now.Mono, 0)
}

// save writes the mark, the addenda log and the state file, as far as they have changed. The log is only for others, so
// its failure is no error: it leaves wards.unlogged set, and the node then confirms none of their writes.
func (w *Witness) save(now clock.Instant) error {
	if w.phase == checked {
		w.pledged = max(w.pledged, w.pledges.newestPledge().Number)
	}
	if err := w.saveNotes(); err != nil {
		return err
	}
	if err := w.mark.reserve(w.reservation); err != nil {
		return err
	}
	if err := w.binding.end(w.passed); err != nil {
		return err
	}
	w.wards.tryAddenda(now)
	w.wards.settleDoubts()
	return w.saveState()
}

func (w *Witness) saveState() error {
	if !w.unsaved() {
		return nil
	}
	w.state.Generation++
	if err := w.state.save(w.cfg.Data); err != nil {
		return err
	}
	w.state.saveSpare(w.cfg.Data)
	w.counts.saves.Add(1)
	saved := slices.Clip(w.state.Lineage)
	w.lineage.Store(&saved)
	if w.accepting && w.begun() {
		if err := w.endAcceptance(); err != nil {
			return err
		}
	}
	if err := w.mark.noteGeneration(w.state.Generation); err != nil {
		return err
	}
	w.state.dirty, w.wards.dirty = false, false
	return nil
}

// RosterChanged has the next Tick look at the chain again.
func (w *Witness) RosterChanged() { w.cfg.Wake() }

// Finish prepares for a clean stop. It reports whether planners could judge the node by its manifest once it has
// stopped, and has the next Tick bring the witnesses up to date with that. It also gives notice, and reports whether the node is
// still needed: as a witness, or to replace its own.
func (w *Witness) Finish(now clock.Instant) (judged, needed bool) {
	w.mu.Lock()
	defer w.cfg.Wake()
	defer w.mu.Unlock()
	w.nextWatch = now.Mono
	serves := w.IsCurrent(now)
	return serves && w.pledges.own().Kind.KeepsToManifest(), serves && (w.wards.giveNotice(now) || w.chooser.mover.moving(now))
}

// Claimed reports whether this process may have told a witness that it speaks for the node's key.
func (w *Witness) Claimed() bool { return w.claimed.Load() }

// Doubt has the next Tick start the check of the disk again.
func (w *Witness) Doubt() {
	w.doubted.Store(true)
	w.cfg.Wake()
}

// Close refuses further writes, notes the stop in the mark, syncs that and the heard file, and closes the files.
// The process must answer no more searches.
func (w *Witness) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.gate.refuse(ErrRecovering)
	if w.begun() {
		w.noteOriginal()
	}
	w.Home.stop(w.claim)
	return errors.Join(w.noteHome(), w.noteRosterFile(), w.noteStop(), w.resumer.close(), w.mark.file.close(), w.wards.close())
}

// Stats counts what a Witness has done since Open.
type Stats struct {
	Pledges  uint64 // committed as owner
	Replaced uint64 // witnesses replaced, for silence, removal or a better spread
	Saves    uint64 // of the state file
	Forged   uint64 // messages that held a stamp which its owner never signed
	Rounds   uint64 // addenda that a write quorum has stored
	Addenda  uint64 // sent, to one witness each
	Syncs    uint64 // of the log of other members' addenda
	Merges   uint64 // wards brought up to date from their other witnesses
	Lifts    uint64 // closings of wards that have returned
	Resumes  uint64 // 1 once this process has resumed; see resume.go
}

type counters struct{ pledges, replaced, saves, forged, syncs, merges, lifts, resumes atomic.Uint64 }

// Stats returns the counters.
func (w *Witness) Stats() Stats {
	c, r := &w.counts, w.cfg.Register.Stats()
	return Stats{
		c.pledges.Load(), c.replaced.Load(), c.saves.Load(), c.forged.Load(),
		r.Rounds, r.Appends, c.syncs.Load(), c.merges.Load(), c.lifts.Load(), c.resumes.Load(),
	}
}
