package mirror

import (
	"time"

	"tidewater/internal/model/about"
	"tidewater/internal/replication/register"
	"tidewater/internal/storage/store"
)

// message is a CBOR map with one of these fields. A session runs as follows.
//
//	node    Hello                  mirror  Welcome
//	node    Ship...                mirror  Stored...             while the node's log reaches the mirror's last batch
//	node    Fetch                  mirror  copies, then Welcome  otherwise
//
// In a copy the side that is behind sends List and gets a Listing, and then sends Reads, many at a time, and gets a Chunk for each.
type message struct {
	Problem string   `cbor:"1,keyasint,omitempty"` // why the sender ends the session
	Hello   *hello   `cbor:"2,keyasint,omitempty"`
	Welcome *welcome `cbor:"3,keyasint,omitempty"`
	Ship    *ship    `cbor:"4,keyasint,omitempty"`
	Stored  *stored  `cbor:"5,keyasint,omitempty"`
	Fetch   bool     `cbor:"6,keyasint,omitempty"`
	List    bool     `cbor:"7,keyasint,omitempty"`
	Listing *listing `cbor:"8,keyasint,omitempty"`
	Read    *chunk   `cbor:"9,keyasint,omitempty"`
	Chunk   *chunk   `cbor:"10,keyasint,omitempty"`
	Corrupt bool     `cbor:"11,keyasint,omitempty"` // beside a Problem that is damage
	// Format, beside a Hello or a Welcome, is the latest store.Format that the sender reads.
	Format int `cbor:"20,keyasint,omitempty"`
	// Pairs, beside a Hello or a Welcome, says that the sender can keep a register. Register is a message of that.
	Pairs    bool   `cbor:"21,keyasint,omitempty"`
	Register []byte `cbor:"22,keyasint,omitempty"`
	// KeepsMarks, beside a Hello or a Welcome, says that the sender's imports keep a record's own hiding under its source's. It tells 0.5.0 and later from earlier releases.
	KeepsMarks bool `cbor:"41,keyasint,omitempty"`
}

type hello struct {
	Run string // empty from a Restorer
	// Roster is a roster file for the mirror to take before it replies. A mirror of release 0.4.0 ignores it.
	Roster []byte `cbor:",omitempty"`
}

type welcome struct {
	Superseded bool
	Survey     survey
	Roster     uint64 // the version of the mirror's roster, or zero
	// RosterFile is that roster, for a Restorer. A mirror of an earlier release sends none.
	RosterFile []byte `cbor:",omitempty"`
	Process    uint64 // names the mirror's process
	// Refill says that the register has found the mirror to be Behind.
	Refill bool `cbor:",omitempty"`
}

// ship is a part of what the mirror lacks. It stores the parts in the order of the fields.
type ship struct {
	// Runs replaces the runs of the mirror's history, before any batch that the last of them wrote.
	Runs    []Run  `cbor:"1,keyasint,omitempty"`
	Commits []byte `cbor:"2,keyasint,omitempty"`
	State   *state `cbor:"3,keyasint,omitempty"`
	Roster  []byte `cbor:"4,keyasint,omitempty"` // a roster file
	// Deletes has the ids of each waiting write that deletes some.
	Deletes [][]string `cbor:"5,keyasint,omitempty"`
	// Current says that the mirror then holds every acknowledged write, and that later ones wait for it.
	Current bool `cbor:"6,keyasint,omitempty"`
	// Unasked says that no search which an earlier process of the mirror answered can still be running.
	Unasked bool `cbor:"7,keyasint,omitempty"`
	// Hold is how many bytes the mirror should then hold back for later ships (hold.go).
	Hold int64 `cbor:"8,keyasint,omitempty"`
	// About is the archive's description, in the first round of a session. A node of release 0.4.0 sends none.
	About *about.About `cbor:"9,keyasint,omitempty"`
}

// state is the witness file, with the rest of the history.
type state struct {
	File   []byte // empty if there is none
	Saves  uint64
	Mirror []byte
}

// stored says that the next few Ships are durable, and that the mirror's searches see them.
type stored struct {
	Ships int    `cbor:"1,keyasint"`
	Seq   uint64 `cbor:"2,keyasint"`
	// Waits says, for each of their Deletes, how long a search that the mirror answered may still return one of the records.
	Waits []time.Duration `cbor:"3,keyasint,omitempty"`
	// Room is how many more bytes the mirror's disk takes without touching its reserve, if that is known.
	Room *int64 `cbor:"4,keyasint,omitempty"`
	// Held is how much of the last Ship's Hold the mirror has. One of an earlier release sends none.
	Held *int64 `cbor:"5,keyasint,omitempty"`
	// Ended is the last entry of a mirror that its roster does not admit, and that therefore takes no write of its own.
	Ended *register.Point `cbor:"6,keyasint,omitempty"`
	// TakesWrites says that the mirror serves the writes that its node forwards.
	TakesWrites bool `cbor:"9,keyasint,omitempty"`
}

// listing is the vital files of a data folder at one moment.
type listing struct {
	Files map[string]store.Digest
}

// chunk is up to chunkSize bytes of a file. In a Read it has no data.
type chunk struct {
	Name   string
	Offset int64
	Data   []byte `cbor:",omitempty"`
}
