// Package view holds what this node knows of every member: its newest whole
// manifest, and how lately its owner vouched for it. Gossip writes the view;
// the planner and the witnesses read it.
package view

import (
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/summary/manifest"
)

// Entry is what is known of one member. Its zero value rules nothing out.
type Entry struct {
	// Manifest is the newest version that is whole here, or nil. It is kept when stale.
	Manifest *manifest.Manifest
	// Vouched is the latest moment at which the owner is known to have vouched
	// for that version. Wall is by the owner's clock. Mono is on ours, summed
	// hop by hop, and is never later than the truth.
	Vouched clock.Instant
	// Records, RosterVersion, Seq and Version repeat Manifest, so that a pass over all
	// members follows no pointers.
	Records            int64
	RosterVersion, Seq uint64
	Version            manifest.Version
	// Stored is the version of a roster that the member's node is known to store. While its mirror leads, RosterVersion
	// is zero, since the node may store a later one too.
	Stored uint64
	// Newest is the highest version whose signature this node has checked.
	Newest manifest.Version
	// Synced says that this node holds every layer of Manifest that it means to keep.
	Synced bool
	// Hearsay says that Vouched rests on a relay's word, which too few clocks are known to check.
	Hearsay bool
	// Beside says that the member runs wholly on this machine, to go by its addresses.
	Beside bool
	// Echoed is nil unless too few beats were fresh to confirm the roster, and the member was asked.
	Echoed *Echo
	// Keeping is what the member's node last said of its work as a keeper.
	Keeping manifest.Keeping

	unaware bool // see Keepers.Unaware
}

// Echo says that a member had stored no later roster than this one when it was asked. Both clocks of Asked are ours.
type Echo struct {
	Asked         clock.Instant
	RosterVersion uint64
}

// Fresh reports whether Manifest may be used to rule its owner out.
func (e *Entry) Fresh(now clock.Instant) bool {
	return e.Manifest != nil && !e.Hearsay && now.Age(e.Vouched) < manifest.Lease
}

// State is the view at one moment.
type State struct {
	Roster *roster.Roster
	// Entries is indexed by NodeID, and has Roster.Slots() elements. The entry
	// of a removed member is zero.
	Entries []Entry
	// Atlas has the manifests of the entries.
	Atlas manifest.Atlas
	// Keepers follows the entries. It is replaced when any member's role changes.
	Keepers *Keepers
	// Carriers counts the entries whose manifests carry a closing.
	Carriers int
	// Outdated says that the node has stored a later roster, which it can use only after a restart.
	Outdated bool
	// EmptyAsOf has, for some members that were admitted without records, the latest moment at which each is known to have
	// acknowledged no write. Like a beat, it counts for one lease.
	EmptyAsOf map[wire.NodeID]clock.Instant
	// AdmitsOnce says that the node has checked that no member can have run before the step that admits it.
	AdmitsOnce bool

	floor, besideFloor time.Duration                 // see SetFloors
	settled            atomic.Pointer[roster.Roster] // the last that was found settled
	draws              *sync.Map                     // what has been drawn from this roster, by NodeID or juryOf
}

// FirstWitnesses returns the witnesses that a member starts with. It calls find once for each roster.
func (s *State) FirstWitnesses(id wire.NodeID, find func() []wire.NodeID) []wire.NodeID {
	return s.drawn(id, find)
}

type juryOf wire.NodeID

// Jury does the same for a member's jury.
func (s *State) Jury(id wire.NodeID, find func() []wire.NodeID) []wire.NodeID {
	return s.drawn(juryOf(id), find)
}

func (s *State) drawn(key any, find func() []wire.NodeID) []wire.NodeID {
	found, ok := s.draws.Load(key)
	if !ok {
		found = find()
		s.draws.Store(key, found)
	}
	ids, _ := found.([]wire.NodeID)
	return ids
}

// Set makes m the manifest of its owner's entry. Nothing else may change Entry.Manifest.
func (s *State) Set(m *manifest.Manifest, vouched clock.Instant) {
	e := &s.Entries[m.Owner]
	if m.Roster != 0 || m.RanWith() > e.Stored { // a mirror may know less of its node than this view does
		e.Stored = m.RanWith()
	}
	s.Atlas.Draw(e.Manifest, m)
	s.noteKeeping(e, m)
	s.Carriers += carriers(m) - carriers(e.Manifest)
	e.Manifest, e.Vouched = m, vouched
	e.Records, e.RosterVersion, e.Seq, e.Version = m.Records, m.Roster, m.Seq, m.Version
	e.Newest = max(e.Newest, m.Version)
}

// carriers returns what a manifest, which may be nil, adds to State.Carriers.
func carriers(m *manifest.Manifest) int {
	if m != nil && m.Standing.Absences.CarriesAny() {
		return 1
	}
	return 0
}

// SetFloors notes what the time of day was at least, by other machines' clocks, when the monotonic one read zero. Echoes and EmptyAsOf age by it.
// The second is for the beats of members that are Beside.
func (s *State) SetFloors(floor, besideFloor time.Duration) {
	s.floor, s.besideFloor = floor, besideFloor
	aged := func(at clock.Instant) clock.Instant {
		return clock.Instant{Wall: at.Wall, Mono: min(at.Mono, time.Duration(at.Wall)*time.Microsecond-floor)}
	}
	for id, at := range s.EmptyAsOf {
		s.EmptyAsOf[id] = aged(at)
	}
	for i := range s.Entries {
		if echo := s.Entries[i].Echoed; echo != nil {
			echo.Asked = aged(echo.Asked)
		}
	}
}

// Dates returns the times of day by which ages are judged, as in an Instant. The second is for members that are Beside.
func (s *State) Dates(now clock.Instant) (others, beside int64) {
	return max(now.Wall, (s.floor + now.Mono).Microseconds()), max(now.Wall, (s.besideFloor + now.Mono).Microseconds())
}

// SetRoster makes room for the members of r and forgets all others.
func (s *State) SetRoster(r *roster.Roster) {
	s.noteNewcomers(r)
	entries := make([]Entry, r.Slots())
	s.Carriers = 0
	for _, m := range r.Members {
		if int(m.ID) < len(s.Entries) {
			entries[m.ID] = s.Entries[m.ID]
			s.Carriers += carriers(entries[m.ID].Manifest)
		}
	}
	s.Roster, s.Entries, s.Keepers, s.draws = r, entries, findKeepers(r, entries), new(sync.Map)
}

// Table guards a State. It is safe for concurrent use.
type Table struct {
	mu    sync.RWMutex
	state State
}

// New returns a view of r's members in which nothing is known of them.
func New(r *roster.Roster) *Table {
	t := &Table{}
	t.state.SetRoster(r)
	return t
}

// Read calls f with the state, which f must not change or keep. Manifests and
// the roster are immutable and may be kept. f must not call Read or Write.
func (t *Table) Read(f func(*State)) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	f(&t.state)
}

// Write lets f change the state. Every search waits for f, so it must be brief.
func (t *Table) Write(f func(*State)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	f(&t.state)
}

var unknown Entry

// Entry returns a member's, which is empty if the view does not hold that member. The caller must not change it.
func (s *State) Entry(id wire.NodeID) *Entry {
	if int(id) >= len(s.Entries) {
		return &unknown
	}
	return &s.Entries[id]
}
