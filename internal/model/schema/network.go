// Package schema defines the JSON bodies that both a node's HTTP API and its client use.
// Those of a search's coverage and of imports are in packages coverage and sources.
package schema

import (
	"slices"

	"tidewater/internal/model/about"
)

// Network is the reply to GET /network.
type Network struct {
	Archive     string   `json:"archive"` // of the node that replied
	ForksMerged int      `json:"forks_merged,omitzero"`
	Members     []Member `json:"members"`
	Pair        *Pair    `json:"pair,omitzero"`
	Local       Local    `json:"local,omitzero"`
	Sources     []Source `json:"sources,omitzero"`
	Shelves     *Shelves `json:"shelves,omitzero"`
}

// Pair is how the machine that replied stands, in an archive that either of its two machines may lead.
type Pair struct {
	Mirror bool   `json:"mirror"` // it is the mirror, and not the node
	State  string `json:"state"`
	Leads  bool   `json:"leads"`
	// InStep says that the other machine keeps up with this one, or else that it leads and is heard.
	InStep bool   `json:"in_step"`
	Epoch  uint64 `json:"epoch"`
	// BacklogBytes is how much the witnesses of a leader hold for the other machine.
	BacklogBytes int `json:"backlog_bytes"`
}

// Has reports whether an archive is a member.
func (n Network) Has(archive string) bool {
	return slices.ContainsFunc(n.Members, func(m Member) bool { return m.Archive == archive })
}

// Member is one member as a node sees it. What only a manifest can tell is
// left out until the node holds one.
type Member struct {
	Archive         string `json:"archive"`
	ManifestVersion uint64 `json:"manifest_version,omitzero"`
	MayLag          bool   `json:"may_lag,omitzero"`
	Fresh           bool   `json:"fresh"`
	Synced          bool   `json:"synced"`
	Roster          uint64 `json:"roster"`
	RosterVersion   uint64 `json:"roster_version,string"`
	Forked          bool   `json:"forked,omitzero"`
	// ByMirror says that the member's mirror signed the manifest, and not its node.
	ByMirror bool `json:"by_mirror,omitzero"`
	// PartTime is the roster's mark. KnowsPartTime says that the member's release can read one.
	PartTime      bool `json:"part_time,omitzero"`
	KnowsPartTime bool `json:"knows_part_time,omitzero"`
	// OnceAlone says that no search can rule the member out while it is silent, since it was once the only one.
	OnceAlone bool      `json:"once_alone,omitzero"`
	Records   int64     `json:"records"`
	BBox      []float64 `json:"bbox,omitzero"`
	Interval  []string  `json:"interval,omitzero"`
	AgeMS     *int64    `json:"age_ms,omitzero"`
	Pledge    string    `json:"pledge,omitzero"`
	Version   string    `json:"version,omitzero"` // of its program
	Link      string    `json:"link"`
	// Unsupported says that the link is down because the two programs share no version of it.
	Unsupported bool    `json:"unsupported,omitzero"`
	RoundTripMS float64 `json:"round_trip_ms,omitzero"`
	LoadMS      float64 `json:"load_ms"`
	// Unreachable says that the member is running, since its beats arrive, and that it and this node cannot reach each other.
	Unreachable bool        `json:"unreachable,omitzero"`
	Mirror      *Mirror     `json:"mirror,omitzero"`
	About       about.About `json:"about,omitzero"`
	Line
	Harm
}

// Harm is what a member's trouble costs the others, or soon may.
type Harm struct {
	// MissingFrom counts the searches that the replying machine has planned within the last day, and that lacked the member.
	// MissingShare is their share of all.
	MissingFrom  uint64  `json:"missing_from,omitzero"`
	MissingShare float64 `json:"missing_share,omitzero"`
	// Witnesses is nil unless the member runs, and some of its witnesses do not.
	Witnesses *Witnesses `json:"witnesses,omitzero"`
}

// Witnesses says how near a member is to taking no more writes.
type Witnesses struct {
	Off []string `json:"off,omitzero"` // without those that were removed
	// Spare is how many more it can lose. Below zero it has stopped.
	Spare int `json:"spare"`
}

// NodeRuns reports whether the member's node is fresh. Only that is a witness, and confirms rosters.
func (m Member) NodeRuns() bool { return m.Fresh && !m.ByMirror }

// Line is what a node knows of a member's connection to the Internet.
type Line struct {
	// OutboundOnly says that the member cannot be dialled.
	OutboundOnly bool `json:"outbound_only,omitzero"`
	// Relay is the archive through which this node's link to it passes, if any.
	Relay string `json:"relay,omitzero"`
	// UplinkMbit is the rate that the member has found or set, if it has met a limit, and UplinkUsed the share of it that it last said it was using.
	UplinkMbit float64 `json:"uplink_mbit,omitzero"`
	UplinkUsed float64 `json:"uplink_used,omitzero"`
	// Halting says that its process has lately often stood still.
	Halting bool `json:"halting,omitzero"`
}

// Mirror is a member's mirror as a node sees it.
type Mirror struct {
	Named       bool    `json:"named"` // by the member's pledge, so that searches may ask it
	Link        string  `json:"link"`
	RoundTripMS float64 `json:"round_trip_ms,omitzero"`
	LoadMS      float64 `json:"load_ms"`
}
