package history

import "slices"

// Run describes a recording. Other events name a node or an archive by its index in Archives.
type Run struct {
	Format   int
	Seed     uint64
	Archives []string
	Mirrors  bool
	// Paired lists the archives in which either machine goes on without the other, once all are upgraded.
	Paired []int `json:",omitzero"`
}

// TakesOver reports whether an archive is among Paired.
func (r *Run) TakesOver(archive int) bool { return slices.Contains(r.Paired, archive) }

// MirrorSuffix follows an archive's name in that of its mirror.
const MirrorSuffix = "-mirror"

// Machine returns the name by which faults know the machine that a call went to.
func (r *Run) Machine(c *Call) string {
	if c.Mirror {
		return r.Archives[c.Node] + MirrorSuffix
	}
	return r.Archives[c.Node]
}

// Failure says why a request got no reply.
type Failure string

// The failures.
const (
	Unsent  Failure = "unsent"  // no connection was made, so nothing happened
	Broken  Failure = "broken"  // the node's end of the connection closed
	Pending Failure = "pending" // the client gave up, and the node may still act at any time
)

// Call is one request and its fate.
type Call struct {
	Node       int
	Mirror     bool `json:",omitzero"` // it went to that node's mirror
	Anonymous  bool `json:",omitzero"` // it had no token
	Sent, Done Time
	// Left and Arrived are when the request's last byte left this machine and the reply's reached it, however long the
	// recorder stood still. They are Sent and Done where that is unknown.
	Left, Arrived Time
	Status        int     `json:",omitzero"`
	Omits         string  `json:",omitzero"` // what a 503 or a 429 must have and lacks
	Failure       Failure `json:",omitzero"`
	Problem       string  `json:",omitzero"` // the start of a reply that is an error or cannot be read
	Date          Time    `json:",omitzero"` // the reply's Date header: the node's own clock, in whole seconds
	MayQueue      bool    `json:",omitzero"` // it had Prefer: respond-async
	Final         bool    `json:",omitzero"` // part of the audit after the load
}

// OK reports a 2xx reply, but for the 202 of a write that is only queued.
func (c *Call) OK() bool { return c.Status/100 == 2 && c.Status != 202 }

// The kinds of Write.
const (
	Bulk    = "bulk"
	Insert  = "insert"
	Replace = "replace"
	Delete  = "delete"
)

// Write is a change to its node's archive. A delete has one record, of which only the id counts.
type Write struct {
	Call
	Kind    string
	Records []Record
	Ballast int    `json:",omitzero"` // further records of a bulk, which no search matches
	Spoilt  bool   `json:",omitzero"` // a bulk whose last line is invalid
	Token   string `json:",omitzero"`
	// Fate is the last request for the fate of a write that was queued.
	Fate *Call `json:",omitzero"`
}

// Acknowledgement returns the call whose reply acknowledged the write, or nil.
func (w *Write) Acknowledgement() *Call {
	if w.OK() {
		return &w.Call
	} else if w.Fate != nil && w.Fate.OK() {
		return w.Fate
	}
	return nil
}

// Item is a returned record. Archive is -1 if the reply named no member.
type Item struct {
	Archive int
	ID      string
	Digest  uint64
}

// Get is a read by id.
type Get struct {
	Call
	Archive int
	ID      string
	Item    *Item `json:",omitzero"`
	Transit Time  `json:",omitzero"` // as in a Search
}

// The orders of a search, as values of sortby.
const (
	Newest    = "-datetime"
	Oldest    = "+datetime"
	Relevance = "-relevance"
)

// Options are the parameters of a search that are not conditions, under the API's names.
type Options struct {
	Limit       int      `json:"limit"`
	Order       string   `json:"sortby"`
	Count       bool     `json:"count,omitzero"`
	DeadlineMS  int      `json:"deadline_ms"`
	MaxFanout   int      `json:"max_fanout,omitzero"`
	MinCoverage float64  `json:"min_coverage"`
	After       []string `json:"after,omitzero"`
	Explain     bool     `json:"explain,omitzero"`
}

// Span is a stretch of time.
type Span struct{ From, To Time }

// Search is one page of a search.
type Search struct {
	Call
	Query    Query
	Options  Options
	Previous *Item `json:",omitzero"` // the last record of the page before
	// Stalls are when, past the deadline, the recorder, the network or the node's whole process stood still.
	Stalls   []Span    `json:",omitzero"`
	Transit  Time      `json:",omitzero"` // the shortest round trip to the node
	Items    []Item    `json:",omitzero"`
	Matched  *int      `json:",omitzero"`
	Next     bool      `json:",omitzero"`
	Coverage *Coverage `json:",omitzero"`
}

// Withheld stands for a version that /network has left out.
const Withheld = -2

// Poll is a reading of /readyz or, with Network, of /network and in the audit of /metrics too.
type Poll struct {
	Call
	Network bool `json:",omitzero"`
	// Connection numbers a node's connections. Polls that share one were answered by the same process.
	Connection int
	Versions   []int64        `json:",omitzero"` // by archive; -1 for one that is not listed, or Withheld
	MayLag     bool           `json:",omitzero"` // the node said that its mirror may have signed a later version
	Sealed     []int          `json:",omitzero"` // archives whose manifests have that pledge
	Current    int            `json:",omitzero"` // members that are fresh and synced
	Counters   map[string]int `json:",omitzero"` // of /metrics, which show the paths that the load reached
}

// Healed reports whether all of so many members are current, each with its version. A node that may lag need not show its own.
func (p *Poll) Healed(members int) bool {
	for archive, version := range p.Versions {
		if version == Withheld && (archive != p.Node || !p.MayLag) {
			return false
		}
	}
	return p.Current == members
}

// The kinds of Fault that bear on a verdict. Any other kind is only a note for the reader.
const (
	Down       = "down"        // the nodes are dead or frozen by now
	Up         = "up"          // they are about to run again
	Killed     = "killed"      // they are dead by now. This bears only on the searches that the kill cut off
	Lost       = "lost"        // the machines are out of reach, and their archives must go on without them
	Back       = "back"        // they are about to return
	Partition  = "partition"   // some links are cut, also to machines that it does not name
	OldDisk    = "old-disk"    // the stopped nodes now have the disk of Copied, or an empty one if that is zero
	Restore    = "restore"     // the stopped nodes have their current disk again
	AcceptLoss = "accept-loss" // the stopped nodes will go on from their old disk
	Seal       = "seal"        // the stopped nodes will start sealed
	Unseal     = "unseal"      // they will start open again
	DropMirror = "drop-mirror" // the node restarts without its mirror, and may get it back later
	Upgrade    = "upgrade"     // all nodes have stopped, and will start with the program under test
	NewProgram = "new-program" // the same for these machines alone, which have run release 0.4.0 until now
	Remove     = "remove"      // a steward is about to remove the nodes
	Removed    = "removed"     // that has settled
	Admit      = "admit"       // they have stopped, and a steward is about to admit new keys for their names and records
	Visit      = "visit"       // a client other than the recorder is about to search at the machines
)

// Fault is something done to the cluster from outside.
type Fault struct {
	At       Time
	Kind     string
	Archives []string `json:",omitzero"`
	Copied   Time     `json:",omitzero"`
	Detail   string   `json:",omitzero"`
	// Killed is when nodes that are Down or Killed were sent SIGKILL. They ran no more from then on, but a process keeps its
	// connections open until its last thread has left the kernel, which an fsync can delay by a second.
	Killed Time `json:",omitzero"`
}
