// Package server is a shelf: it stores an archive's segments by their digests, searches them for the archive's
// machines, and copies and merges them as the leader says. Its files never change, and all else that it has is a cache.
package server

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/pagecache"
	"tidewater/internal/base/vfs"
	"tidewater/internal/model/query"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/shelf/layout"
	"tidewater/internal/transport/admission"
)

// Config is what a Server needs.
type Config struct {
	// Home is the shelf's folder, and Data a folder that holds only its segments.
	Home, Data vfs.FS
	Archive    string
	// Heads may call the shelf from the start, and tell it who may from then on. The first, which is the node, always may.
	Heads []layout.Key
	Host  shelf.Host
	Cores int
	// Memory is the bytes that the shelf and the cache of its files may take. Zero means a gigabyte.
	Memory int64
	// Nonce is a random number, drawn anew at each start.
	Nonce uint64
	// Pressed, if not nil, says that there is work for more than one thread: a command has begun, or else there is a queue
	// or a long search, which says so again and again. It must not block.
	Pressed func(command bool)
	// Failed is told of errors that no caller is waiting for.
	Failed func(error)
}

// Stats counts a server's requests by outcome.
type Stats struct{ Answered, Shed, Lacking, Failed atomic.Uint64 }

// Server is one shelf. It is safe for concurrent use.
type Server struct {
	Stats Stats

	cfg        Config
	queries    query.Decoder
	queue      *admission.Queue[read]
	admission  *admission.Controller // only its own price counts
	work       shelf.Signal
	reading    atomic.Int32  // goroutines that are searching
	searchedAt atomic.Int64  // when the last search came
	pressedAt  atomic.Int64  // see press
	serial     atomic.Uint64 // the last stamp, or number of a draft or a job
	drafts     atomic.Int32
	closed     atomic.Bool
	closing    shelf.Signal
	entries    maker

	changing sync.Mutex // held while a file's name or the orders change on the disk
	stored   orders     // as the disk has them; under changing

	mu       sync.Mutex
	files    map[layout.Name]*file
	orders   orders
	sessions []*Session
	// leftovers is the drafts that have ended, and could not be removed.
	leftovers []*draft
	// wanted is the segments that the leader last said this shelf is to have, on the session told.
	wanted []layout.Name
	told   *Session
	// wholeFrom is the At of the leader's last survey, or of a later one that is higher.
	wholeFrom uint64
}

// orders is what a shelf remembers of its leaders. It is stored beside the key, so that it outlasts the data.
type orders struct {
	Epoch   uint64
	Callers []layout.Key
}

func (o orders) equal(other orders) bool {
	return o.Epoch == other.Epoch && slices.Equal(o.Callers, other.Callers)
}

const (
	ordersFile   = "orders"
	ordersFormat = 1
)

// Open reads a shelf's folders, and starts its workers.
func Open(cfg Config) (*Server, error) {
	if cfg.Memory = cmp.Or(cfg.Memory, 1<<30); cfg.Pressed == nil {
		cfg.Pressed = func(bool) {}
	}
	s := &Server{cfg: cfg, queue: admission.NewQueue[read](0, cfg.Cores), work: cfg.Host.NewSignal(), closing: cfg.Host.NewSignal(), files: map[layout.Name]*file{}}
	s.admission = admission.New(0, func() int { return 1 })
	s.entries.server, s.entries.turnEnded = s, cfg.Host.NewSignal()
	s.serial.Store(cfg.Nonce >> 1)
	s.queue.FollowDisk(pagecache.Shared())
	if err := vfs.LoadCBOR(cfg.Home, ordersFile, ordersFormat, &s.orders); errors.Is(err, vfs.ErrCorrupt) {
		cfg.Failed(err) // the next survey replaces it
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	s.stored = s.orders
	if err := s.removeDrafts(); err != nil {
		return nil, err
	}
	if err := s.scan(true); err != nil {
		return nil, err
	}
	for range admission.Workers(cfg.Cores) {
		cfg.Host.Go(s.serveReads)
	}
	cfg.Host.Go(s.scrub)
	return s, nil
}

// Close has all work end soon. Each file is unmapped once nothing reads it.
func (s *Server) Close() {
	s.closed.Store(true)
	s.work.Notify()
	s.closing.Notify()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range s.files {
		f.release()
	}
	clear(s.files)
}

// Allows reports whether the holder of a key may call the shelf.
func (s *Server) Allows(key layout.Key) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	head := slices.Index(s.cfg.Heads, key)
	return head == 0 || head > 0 && len(s.orders.Callers) == 0 || slices.Contains(s.orders.Callers, key)
}

// Ready returns nil once the shelf has a sound copy of every segment that its head wants it to have. Until then it
// answers only for those that it has.
func (s *Server) Ready() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.told == nil {
		return errors.New("waiting to hear from the archive's node, which must be ready and have this shelf added")
	}
	lacking := 0
	for _, name := range s.wanted {
		if f := s.files[name]; f == nil || f.damaged.Load() {
			lacking++
		}
	}
	if lacking > 0 {
		return fmt.Errorf("catching up: %d of this shelf's %d segments have yet to be copied", lacking, len(s.wanted))
	}
	return nil
}

// Holdings is what a shelf has.
type Holdings struct {
	Segments, Damaged int
	Docs, Bytes       int64
}

// Holdings returns the present figures.
func (s *Server) Holdings() (h Holdings) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range s.files {
		if h.Segments++; f.damaged.Load() {
			h.Damaged++
		}
		if f.Segment != nil {
			h.Docs, h.Bytes = h.Docs+int64(f.Len()), h.Bytes+f.Size()
		}
	}
	return h
}

// obey returns shelf.ErrDeposed for an earlier epoch than the shelf has seen. Otherwise it notes the epoch,
// and the callers unless they are nil.
func (s *Server) obey(epoch uint64, callers []layout.Key) error {
	s.changing.Lock()
	defer s.changing.Unlock()
	next := orders{epoch, callers}
	if callers == nil {
		next.Callers = s.orders.Callers
	}
	if epoch < s.orders.Epoch {
		return shelf.DeposedBy(s.orders.Epoch)
	}
	// A disk that takes no write must not stop the copies and drops that would empty it. The stamps of files keep those safe without the epoch.
	if !next.equal(s.stored) {
		if err := vfs.SaveCBOR(s.cfg.Home, ordersFile, ordersFormat, next); err == nil {
			s.stored = next
		} else if !next.equal(s.orders) {
			s.cfg.Failed(fmt.Errorf("storing who may call this shelf, which is tried again at each order: %w", err))
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.orders = next
	return nil
}

func (s *Server) survey(from *Session, req *shelf.Request) ([]byte, error) {
	if req.Epoch != 0 {
		if err := s.obey(req.Epoch, req.Keys); err != nil {
			return nil, err
		}
		s.mu.Lock()
		s.wanted, s.told = req.Names, from
		s.mu.Unlock()
	}
	const idleTime = time.Hour
	s.endTransfers(func(t transfer) bool { return req.Afresh && t.draft != nil || s.cfg.Host.Now()-t.usedAt > idleTime })
	s.removeLeftovers()
	if err := s.scan(false); err != nil {
		return nil, err
	}
	v := shelf.Inventory{Room: s.cfg.Data.Room(), Drafts: int(s.drafts.Load())}
	s.mu.Lock()
	defer s.mu.Unlock()
	if req.Epoch == 0 && slices.Contains(s.sessions, s.told) {
		v.Wanted = s.wanted
	}
	if from.ofHead = from.ofHead || req.At > 0; req.Epoch != 0 || req.At > s.wholeFrom {
		s.wholeFrom = req.At
	}
	if req.At == 0 && slices.ContainsFunc(s.sessions, func(c *Session) bool { return c.ofHead }) {
		v.Loss = max(s.wholeFrom, 1) - 1
	}
	for _, name := range slices.Sorted(maps.Keys(s.files)) {
		f := s.files[name]
		v.Files = append(v.Files, shelf.Held{Digest: f.digest, Stamp: f.stamp, Damaged: f.damaged.Load(), Outdated: f.Segment != nil && f.Outdated(), Load: f.load})
	}
	return v.Append(nil), nil
}

// scrub reads all the files from the disk, again and again, a piece a second. It starts at a random place, so that a
// shelf which often restarts still reads them all.
func (s *Server) scrub() {
	for at := s.cfg.Nonce >> 1; !s.closing.Wait(time.Second); at++ {
		if f, piece := s.pieceAt(at); f != nil {
			_, _ = f.Scrub(piece) // damage marks the file
			f.release()
		}
	}
}

// pieceAt returns a piece by its number among those of all sound files. The caller releases the file.
func (s *Server) pieceAt(at uint64) (_ *file, piece int) {
	const leastPeriod = 3600 // in pieces, so that a small shelf mostly rests
	s.mu.Lock()
	defer s.mu.Unlock()
	names, pieces := slices.Sorted(maps.Keys(s.files)), 0
	names = slices.DeleteFunc(names, func(name layout.Name) bool { return s.files[name].damaged.Load() })
	for _, name := range names {
		pieces += s.files[name].Pieces()
	}
	piece = int(at % uint64(max(pieces, leastPeriod)))
	for _, name := range names {
		f := s.files[name]
		if piece < f.Pieces() {
			f.refs.Add(1)
			return f, piece
		}
		piece -= f.Pieces()
	}
	return nil, 0
}
