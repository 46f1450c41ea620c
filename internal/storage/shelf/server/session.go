package server

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/storage/index"
	"tidewater/internal/storage/shelf"
)

// Session is one connection to a shelf. It is safe for concurrent use.
type Session struct {
	*Server
	mu        sync.Mutex
	transfers map[uint64]transfer // nil once the session is closed; one that is in use is not in it
	ofHead    bool                // a node or mirror surveys the shelf on it; Server.mu guards this
}

// transfer is what lasts from one request to the next: an upload, or a stream of entries.
type transfer struct {
	draft   *draft
	entries joined
	close   func()
	usedAt  time.Duration
}

// Connect starts a session, which the caller closes.
func (s *Server) Connect() *Session {
	c := &Session{Server: s, transfers: map[uint64]transfer{}}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sessions = append(s.sessions, c)
	return c
}

// endTransfers gives up some of those of all sessions, but for any that is in use now.
func (s *Server) endTransfers(which func(transfer) bool) {
	s.mu.Lock()
	sessions := slices.Clone(s.sessions)
	s.mu.Unlock()
	for _, c := range sessions {
		c.mu.Lock()
		c.endLocked(which)
		c.mu.Unlock()
	}
}

func (c *Session) endLocked(which func(transfer) bool) {
	for _, id := range slices.Sorted(maps.Keys(c.transfers)) {
		if t := c.transfers[id]; which(t) {
			t.close()
			delete(c.transfers, id)
		}
	}
}

// Close gives up the session's transfers.
func (c *Session) Close() {
	c.Server.mu.Lock()
	c.sessions = slices.DeleteFunc(c.sessions, func(other *Session) bool { return other == c })
	c.Server.mu.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.endLocked(func(transfer) bool { return true })
	c.transfers = nil
}

// take removes a transfer, which the caller closes or puts back.
func (c *Session) take(id uint64) (t transfer, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	t, ok = c.transfers[id]
	delete(c.transfers, id)
	return t, ok
}

func (c *Session) putBack(id uint64, t transfer, stop func() bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.transfers == nil || stop() {
		t.close()
	} else {
		t.usedAt = c.cfg.Host.Now()
		c.transfers[id] = t
	}
}

// Handle starts on a request, which it keeps. It calls reply once, with bytes that are valid during that call, and
// sooner if the request is cancelled. Handle does not wait, and takes in the request's deletions before it returns.
func (c *Session) Handle(request []byte, reply func([]byte)) (cancel func()) {
	req, err := shelf.ParseRequest(request)
	var in inputs
	if err == nil {
		in, err = c.resolve(req.Parts)
	}
	if err != nil {
		reply(c.refusal(err))
		return func() {}
	}
	if req.Op.Reads() {
		return c.enqueue(read{Request: req, inputs: in, reply: reply})
	}
	if req.Op != shelf.OpSurvey {
		c.cfg.Pressed(true)
	}
	var cancelled atomic.Bool
	c.cfg.Host.Go(func() {
		defer in.release()
		if payload, err := c.command(&req, in.parts, func() bool { return cancelled.Load() || c.closed.Load() }); err != nil {
			reply(c.refusal(err))
		} else {
			reply(append([]byte{byte(shelf.OK)}, payload...))
		}
	})
	return func() { cancelled.Store(true) }
}

// inputs is the parts of a request, with the files that they hold.
type inputs struct {
	parts []index.Part
	files []*file
}

func (in inputs) release() {
	for _, f := range in.files {
		f.release()
	}
}

// lack is a reply that lists the parts which the shelf cannot search.
type lack []byte

func (lack) Error() string { return "the shelf lacks some of the parts" }

func (l *lack) add(status shelf.Status, part int) {
	if len(*l) == 0 {
		*l = lack{byte(status)}
	}
	*l = binary.AppendUvarint(*l, uint64(part))
}

func (s *Server) resolve(encoded []byte) (in inputs, err error) {
	const leastPartBytes = 9
	most := min(len(encoded)/leastPartBytes, 64)
	in = inputs{make([]index.Part, 0, most), make([]*file, 0, most)}
	var part shelf.Part
	var files, deletions lack
	r, now := wire.NewReader(encoded), s.cfg.Host.Now()
	for i := 0; r.Len() > 0; i++ {
		if part.Read(&r); r.Err() != nil {
			break
		}
		f := s.use(part.Name, now)
		if f == nil {
			files.add(shelf.LacksFiles, i)
			continue
		}
		deleted, ok := f.deletions.at(&part)
		if !ok {
			deletions.add(shelf.LacksDeletions, i)
		}
		in.parts, in.files = append(in.parts, index.Part{Source: f.Segment, Deleted: deleted}), append(in.files, f)
	}
	switch err = r.Err(); {
	case err != nil:
	case files != nil:
		err = files
	case deletions != nil:
		err = deletions
	default:
		return in, nil
	}
	in.release()
	return inputs{}, err
}

// refusal returns the reply that tells of an error.
func (s *Server) refusal(err error) []byte {
	if l, ok := errors.AsType[lack](err); ok {
		s.Stats.Lacking.Add(1)
		return l
	}
	if epoch, ok := errors.AsType[shelf.DeposedBy](err); ok {
		return binary.AppendUvarint([]byte{byte(shelf.Deposed)}, uint64(epoch))
	}
	if errors.Is(err, index.ErrStopped) {
		s.Stats.Shed.Add(1)
		return []byte{byte(shelf.Busy)}
	}
	s.Stats.Failed.Add(1)
	s.cfg.Failed(err)
	return append([]byte{byte(shelf.Failed)}, err.Error()...)
}
