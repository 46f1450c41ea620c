package node

import (
	"encoding/hex"
	"runtime/debug"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/model/about"
	"tidewater/internal/model/geo"
	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
	"tidewater/internal/model/schema"
	"tidewater/internal/replication/vouching"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/view"
)

// Member is one member of the roster as this node sees it.
type Member struct {
	key     string // its public key, in hex
	Archive string
	// Version is the newest manifest version seen, or zero. From ShowMembers it never decreases. For
	// the node itself it is the one that others must hold to know of all its writes.
	// Each new key of an archive counts on from above all that the last could sign.
	Version uint64
	// MayLag is set for the node itself, if its mirror may have taken the lead and signed a later version.
	MayLag bool
	Fresh  bool
	// Synced: this node holds all of that version that it means to fetch.
	Synced bool
	// Known says that a manifest is held. The rest, but for Link and Load, comes from it.
	Known   bool
	Roster  uint64 // the version of the member's roster
	Forked  bool   // that roster is across a fork from this node's
	Records int64
	Box     geo.Box // geo.Nowhere if no record has a footprint
	Span    record.Span
	Age     time.Duration // since the member last vouched for the manifest
	Pledge  pledge.Kind
	Release string
	About   about.About
	// ByMirror says that its mirror signed the manifest. A mirror is no witness, and confirms no roster.
	ByMirror bool
	// Properties is the census of its records. That of the node itself covers every write at once.
	Properties property.Packed
	// Hidden tells of the records that only a reader with a token sees here. The fields above are of public ones alone.
	Hidden []*manifest.Extent
	// ManifestBytes is what the manifest takes here, without its kept filters.
	ManifestBytes int

	Link  wire.Path
	Relay string        // the archive through which the link passes, if any
	Load  time.Duration // the wait in its queue, as last reported to this node
	// Unreachable says that the member has vouched for its manifest since the link went down, so both ends are running.
	Unreachable bool

	OnceAlone, PartTime bool // see roster.Member
	// KnowsPartTime says that its manifest is of a release that can read a roster with that mark.
	KnowsPartTime bool

	schema.Harm

	Mirror *MemberMirror // nil unless the roster gives it one
}

func (m *Member) addHidden(e *manifest.Extent) {
	if e != nil {
		m.Hidden = append(m.Hidden, e)
	}
}

// MemberMirror is a member's mirror as this node sees it.
type MemberMirror struct {
	// Named says that the member's manifest has a pledge which names the mirror, and that searches may ask it.
	Named bool
	Link  wire.Path
	Load  time.Duration
}

// Members lists the roster.
func (n *Node) Members() []Member {
	mayLag := n.mayBeDeposed() // first, since the lead may come back meanwhile
	covering := n.member.Publisher.Covering()
	return n.members(func(id wire.NodeID, m *Member) {
		if m.Roster = max(m.Roster, n.leaving.rosterOf(id)); id == n.member.Self.ID {
			m.addHidden(n.member.Publisher.OwnExtent())
			m.Properties, m.MayLag = n.member.Publisher.Properties(), mayLag
			m.Version = max(m.Version, uint64(covering), uint64(manifest.FirstVersion(n.member.Witness.Status().Incarnation)))
		}
	})
}

// mayBeDeposed is false for a leader that may read past its pending entries, since nobody can have taken over from that.
func (n *Node) mayBeDeposed() bool {
	pair := n.Pairing()
	_, pending, err := n.archive.Readable()
	return pair != nil && (!pair.State.Leads() || pending > 0 || err != nil)
}

// members lists the roster by the view. Complete adds what the machine knows better.
func (n *front) members(complete func(wire.NodeID, *Member)) (members []Member) {
	now, self := n.clock(), n.plans.Machine
	searches, missing := n.missed.Day(now.Mono)
	n.plans.View.Read(func(state *view.State) {
		members = make([]Member, len(state.Roster.Members))
		for i, rm := range state.Roster.Members {
			e := &state.Entries[rm.ID]
			m := Member{
				key: hex.EncodeToString(rm.Key), Archive: rm.Archive, Version: uint64(e.Newest), Fresh: e.Fresh(now), Synced: e.Synced, Box: geo.Nowhere, OnceAlone: rm.OnceAlone, PartTime: rm.PartTime,
				Link: n.mesh.Path(rm.ID.FirstMachine()), Load: n.plans.Planner.Load(now.Mono, rm.ID.FirstMachine()),
			}
			if held := e.Manifest; held != nil {
				m.Known, m.Roster, m.Records, m.Box, m.Span = true, e.Stored, held.Records, held.Box, held.Span
				m.Forked, m.Properties = state.Roster.Rivals(e.RosterVersion), held.Properties()
				m.Age, m.ManifestBytes, m.Release = now.Age(e.Vouched), held.Size(), held.Release
				m.ByMirror = held.Machine != 0
				_, m.KnowsPartTime = held.Keeping() // which came in the same release
				m.addHidden(held.ForMembers())
				if held.About != nil {
					m.About = *held.About
				}
				if own := held.Standing.Own; own != nil {
					m.Pledge = own.Kind
				}
			}
			if m.Witnesses, m.MissingFrom = witnessesOf(state, now, rm.ID), missing[rm.Archive]; m.MissingFrom > 0 {
				m.MissingShare = float64(m.MissingFrom) / float64(searches)
			}
			if relay, ok := n.mesh.RelayOf(rm.ID.FirstMachine()); ok {
				if through, stays := state.Roster.ByID(relay.Member()); stays {
					m.Relay = through.Archive
				}
			}
			m.Unreachable = m.Fresh && !m.ByMirror && !m.Link.Unsupported && m.Age < n.mesh.DownFor(rm.ID.FirstMachine())
			if rm.Mirror().Key != nil {
				id := rm.Mirror().ID
				m.Mirror = &MemberMirror{vouching.NamingPledge(state, rm.ID) != nil, n.mesh.Path(id), n.plans.Planner.Load(now.Mono, id)}
			}
			if self == rm.ID.FirstMachine() {
				m.Link.State, m.Load = wire.Up, n.archive.Load()
			} else if rm.ID == self.Member() && m.Mirror != nil {
				m.Mirror.Link.State, m.Mirror.Load = wire.Up, n.archive.Load()
			}
			complete(rm.ID, &m)
			m.Version += rm.EarlierKeys << manifest.VersionBits
			members[i] = m
		}
	})
	return members
}

// Release returns the version of this program, which the go command derives from the checkout's tag or commit.
func Release() string {
	build, _ := debug.ReadBuildInfo()
	return build.Main.Version
}
