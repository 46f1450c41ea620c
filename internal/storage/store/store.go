// Package store keeps one archive's records: durable, replaceable by id, and
// searchable through immutable snapshots.
//
// The files are a catalogue, logs, segments and lists of deleted records. The
// catalogue names segments that hold every write up to some sequence number, and
// the logs that hold the rest. The order of all writes follows from four rules:
//
//  1. An entry is in a synced log before any snapshot shows it.
//  2. A file is synced, with its name, before a log or the catalogue names it.
//  3. A file is removed only once a catalogue that does not need it is durable.
//  4. A log is needed until segments hold every entry up to its last, with no gap, and the floor has passed them.
//
// A batch of ops becomes one entry of the log (decide.go). That is pending until it is shown (log.go, show.go).
// Apply takes all those steps at once. The store starts no goroutine.
package store

import (
	"errors"
	"sync"
	"sync/atomic"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/index"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/summary"
)

// Errors that callers branch on. Damage is vfs.ErrCorrupt.
var (
	ErrExists   = errors.New("a record with this id exists")
	ErrNotFound = errors.New("no record has this id")
	ErrClosed   = errors.New("the store is closed")
	ErrStopped  = index.ErrStopped
)

// Config is what a store needs from its node.
type Config struct {
	// FS is a directory that holds nothing else.
	FS      vfs.FS
	Archive string
	// Wake asks for calls to Maintain. It must not block, and may be nil.
	Wake func()
	// Mirrored keeps each commit for AppendCommits, until Shipped lets it go.
	Mirrored bool
	Spare    Spare
	// ShowsPending is for a reader of a stopped machine, whose log may not yet say that an acknowledged entry is shown.
	// Nothing may write to such a store, or maintain it.
	ShowsPending bool
	// Process names this opening of the store in its history. With zero it takes a random name.
	Process uint64
	// Clock, which may be nil, dates the entries.
	Clock clock.Clock
	// NextClock, if not nil, returns what an entry makes of the archive's clock. Otherwise it sets that by Clock.
	NextClock func(from record.Time) record.Time
	// SoleClock, if not nil, reports whether no other machine has confirmed the time.
	SoleClock func() bool
	// Shelves reaches the shelves. If it is nil, whatever needs a shelved record fails.
	Shelves shelf.Host
	// Forwarded, which may be nil, returns the sequence up to which other archives have been sent this one's changes.
	// No later change is forgotten for its age.
	Forwarded func() uint64
}

// limits are the sizes that shape the files. Tests shrink them.
type limits struct {
	buffer    int   // bytes of heap at which buffered records become a segment
	perRecord int   // the buffer is this many bytes for each record of the archive, if that is more
	backlog   int   // like buffer, at which writers wait, and it grows as much; a flush takes eight syncs whatever its size
	bulk      int   // bytes of JSON from which a batch becomes a segment at once
	build     int64 // bytes of such a segment from which it is part of a sorted build, or 0 for none
	founding  int   // bytes of JSON that are sample enough for the phrase book of a large archive, or 0 for no such batch
	run       int   // words of a large batch that are indexed at a time
	spill     int   // deletions from a segment that the catalogue carries itself
	segment   int   // most records in a segment
	bytes     int64 // most bytes in the inputs of a merge
	tiny      int   // segments with fewer records count as this large
	tail      int64 // most bytes kept for a mirror that writes do not wait for
	// loadGrowth takes the place of growth in a bulk load, whose many small segments soon go again.
	loadGrowth float64
	// dearness, if it is above 1, multiplies the room that each segment takes in a merge.
	dearness float64
}

var standardLimits = limits{
	buffer: 1 << 20, perRecord: 8, backlog: 12 << 20, bulk: 256 << 10, build: 1 << 20, founding: 6 << 20, run: 1 << 20, spill: 4096,
	segment: index.MaxDocs, bytes: 2 << 30, tiny: 1024, tail: 64 << 20, loadGrowth: 2 * growth,
}

// Store is one archive's records. It is safe for concurrent use.
//
// It decides, commits and shows entries, flushes, and says which part works next. The parts own the rest of the state.
// None holds the Store: newStore gives each some of the parts that stand above it here, and functions such as wake.
//
// Locks nest in this order: working, patrol, the stage's founder and bulking, the queue's leading, flushing, saving,
// logging, turn, and then the queue's, the tail's or the stage's own.
type Store struct {
	cfg        Config
	limits     limits
	shelves    *shelf.Client
	gaps       bool   // it is being salvaged, so entries may be missing
	catalogued uint64 // the last entry that the catalogue showed when the store was opened
	closed     atomic.Bool

	turn       turn
	folder     *folder
	current    *current
	queue      *queue
	stage      *stage
	tail       *tail
	wal        *wal
	saver      *saver
	goneLists  *goneLists
	hiddenGone *hiddenGone
	long       *longMerges
	policy     *policy
	rewriter   *rewriter
	cutter     *cutter
	scrubber   *scrubber

	// working is shared by every call that touches the disk, so that Close can wait.
	working  sync.RWMutex
	flushing sync.Mutex
	patrol   patrol
	counters counters

	openedAt uint64      // the last sequence number that Open found
	outdates atomic.Bool // see OutdateOthers

	// The turn guards the rest.
	offered  uint64 // the last sequence number given to the log, which may have failed to take it
	owed     uint64 // nothing is acknowledged under a lower sequence number; see failed.go
	ahead    ahead
	lately   latelyDeleted
	unsought unsought
	foreign  foreign
	widen    func([]*record.Record, *summary.Outlines) (done func()) // see Cover
}

// enter admits a call that touches the disk, which ends with working.RUnlock.
func (s *Store) enter() error {
	s.working.RLock()
	if s.closed.Load() {
		s.working.RUnlock()
		return ErrClosed
	}
	return nil
}

func (s *Store) wake() {
	if s.cfg.Wake != nil {
		s.cfg.Wake()
	}
}

// Seq returns the sequence number of the last entry that is shown, or zero.
func (s *Store) Seq() uint64 { return s.current.seq() }

// Close abandons merges and waits for writes. Snapshots already taken stay valid.
func (s *Store) Close() error {
	if s.closed.Swap(true) {
		return nil
	}
	s.working.Lock()
	defer s.working.Unlock()
	s.cutter.abandon()
	s.endLog()
	s.current.publish(&Snapshot{seq: s.Seq(), runs: s.current.Load().runs, err: ErrClosed})
	s.tail.close()
	s.stage.close()
	return s.wal.close()
}
