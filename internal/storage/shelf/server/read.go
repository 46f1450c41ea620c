package server

import (
	"encoding/binary"
	"runtime"
	"sync"
	"time"

	"tidewater/internal/base/bug"
	"tidewater/internal/base/wire"
	"tidewater/internal/model/query"
	"tidewater/internal/storage/index"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/transport/admission"
)

// read is a request that a search or a write is waiting for.
type read struct {
	shelf.Request
	inputs
	reply   func([]byte)
	diskLag time.Duration // when it came
}

// lag returns how far the shelf is behind, if a read waits so long for a worker. Any burst causes a short wait.
func (r *read) lag(waited time.Duration) time.Duration {
	return max(waited-admission.Target/2, 0) + r.diskLag
}

type job = admission.Job[read]

// lineOf returns the member that a read counts as in the queue. Look-ups take turns with searches. In one line, which
// goes by deadline, a write's would wait for seconds behind searches that came after it.
func lineOf(op shelf.Op) wire.MachineID {
	const searches, lookUps wire.NodeID = 0, 1
	if op == shelf.OpFind || op == shelf.OpBodies {
		return lookUps.FirstMachine()
	}
	return searches.FirstMachine()
}

func (s *Server) enqueue(r read) (cancel func()) {
	now := s.cfg.Host.Now()
	s.searchedAt.Store(int64(now))
	j := &job{Work: r, From: lineOf(r.Op), ID: s.serial.Add(1), Bytes: len(r.Data), Arrived: now, Deadline: now + r.Within}
	delay := s.queue.Delay(now, j.From)
	if j.Work.diskLag = delay.Disk; !s.admission.AdmitAsk(now, 0, delay, r.Bid) || !s.queue.Push(j) {
		r.release()
		r.reply(append(r.AppendLag(nil, j.Work.lag(max(delay.Common, s.queue.Wait()))), s.refusal(index.ErrStopped)...))
		return func() {}
	}
	if s.work.Notify(); s.queue.NeedsWorker() {
		s.cfg.Host.Go(s.serveWhileNeeded)
	}
	return func() { s.queue.Cancel(j.From, j.ID) }
}

// worker is the buffers of one goroutine that serves reads.
type worker struct {
	*Server
	result index.Result
	reply  []byte
	body   []byte
	keys   []index.Key
}

// maxScratch is the largest buffer that a worker keeps for its next request.
const maxScratch = 2 << 20

// serveReads returns once the server is closed.
func (s *Server) serveReads() {
	defer s.work.Notify() // for the next worker
	w := &worker{Server: s}
	for {
		switch j := s.queue.Pop(s.cfg.Host.Now()); {
		case j != nil:
			if w.serve(j); cap(w.reply) > maxScratch {
				w = &worker{Server: s}
			}
		case s.closed.Load():
			return
		default:
			s.work.Wait(time.Hour)
		}
	}
}

// standIns has the buffers of the goroutines that serveWhileNeeded.
var standIns = sync.Pool{New: func() any { return new(worker) }}

// serveWhileNeeded stands in for the workers that wait for the disk.
func (s *Server) serveWhileNeeded() {
	w := standIns.Get().(*worker)
	for w.Server, w.result.Share = s, nil; s.queue.NeedsWorker(); {
		if j := s.queue.Pop(s.cfg.Host.Now()); j != nil {
			w.serve(j)
		}
	}
	s.work.Notify() // for any job that it has queued again
	if cap(w.reply) <= maxScratch {
		standIns.Put(w)
	}
}

func (w *worker) serve(j *job) {
	const longWait = 10 * time.Millisecond
	waited := w.cfg.Host.Now() - j.Arrived
	if w.reading.Add(1); waited > longWait {
		w.press()
	}
	if j.Long() { // it has waited for its own length
		waited = 0
	}
	w.reply = j.Work.AppendLag(w.reply[:0], j.Work.lag(waited))
	told := len(w.reply)
	err := w.answer(&j.Work, func() bool {
		if j.Long() {
			w.press()
			runtime.Gosched()
		}
		return w.closed.Load() || w.queue.Stops(w.cfg.Host.Now(), j)
	})
	w.reading.Add(-1)
	again := err != nil && j.Yields()
	switch {
	case again:
	case err != nil:
		j.Work.reply(append(w.reply[:told], w.refusal(err)...))
	default:
		w.Stats.Answered.Add(1)
		j.Work.reply(w.reply)
	}
	if !again {
		j.Work.release()
	}
	w.queue.Done(w.cfg.Host.Now(), j, again)
}

// press calls Config.Pressed, unless that has just been done.
func (s *Server) press() {
	const every = 20 * time.Millisecond
	if now, last := int64(s.cfg.Host.Now()), s.pressedAt.Load(); now-last >= int64(every) && s.pressedAt.CompareAndSwap(last, now) {
		s.cfg.Pressed(false)
	}
}

// share lets idle cores take segments of a costly search.
func (s *Server) share(help index.Helper) {
	for range s.cfg.Cores - int(s.reading.Load()) {
		s.cfg.Host.Go(func() {
			s.reading.Add(1)
			defer s.reading.Add(-1)
			for help() && int(s.reading.Load()) <= s.cfg.Cores {
			}
		})
	}
}

// answer appends to w.reply. It only reads what others share, so a panic costs this request alone.
func (w *worker) answer(r *read, stop func() bool) (err error) {
	defer bug.Contain(&err)
	w.reply = append(w.reply, byte(shelf.OK))
	switch {
	case stop():
		return index.ErrStopped
	case r.Op == shelf.OpPing:
		return nil
	case len(r.parts) == 0:
		return wire.ErrMalformed
	case r.Op == shelf.OpSearch:
		return w.search(r, stop)
	case r.Op == shelf.OpBodies:
		return w.bodies(r)
	case r.Op == shelf.OpFind:
		return w.find(r)
	case r.Op == shelf.OpSuggest:
		return w.suggest(r, stop)
	case r.Op == shelf.OpStats:
		return w.wordStats(r, stop)
	}
	return wire.ErrMalformed
}

func (w *worker) search(r *read, stop func() bool) error {
	page, err := query.ParsePage(r.Page)
	if err != nil {
		return err
	}
	q, err := w.queries.Decode(r.Data)
	if err != nil {
		return err
	}
	if page.Window != nil && len(r.Written) != len(r.parts) {
		return wire.ErrMalformed
	}
	for i := range min(len(r.Written), len(r.parts)) {
		r.parts[i].Written = r.Written[i]
	}
	if page.Limit = int(min(r.At, index.MaxDocs)); w.result.Share == nil {
		w.result.Share = w.share
	}
	if err = w.result.Search(r.parts, w.cfg.Archive, q, page, r.Fetch, stop); err == nil {
		w.reply = shelf.AppendResult(w.reply, &w.result)
	}
	return err
}

func (w *worker) bodies(r *read) (err error) {
	in, start := wire.NewReader(r.Data), len(w.reply)
	for in.Len() > 0 && len(w.reply)-start < max(r.Fetch.Bytes, 1) {
		part, doc := shelf.ReadPlace(&in, len(r.parts))
		source := r.parts[part].Source
		if in.Err() != nil || int(doc) >= source.Len() {
			return wire.ErrMalformed
		}
		if w.body, err = source.AppendBody(w.body[:0], doc); err != nil {
			return err
		}
		w.reply = wire.AppendBytes(w.reply, w.body)
	}
	return nil
}

func (w *worker) find(r *read) error {
	in := wire.NewReader(r.Data)
	for w.keys = w.keys[:0]; in.Len() > 0; {
		w.keys = append(w.keys, index.NewKey(wire.Lent(in.Bytes())))
	}
	if in.Err() != nil {
		return in.Err()
	}
	return index.FindIDs(r.parts, w.keys, func(id, part int, doc uint32) {
		w.reply = shelf.AppendPlace(binary.AppendUvarint(w.reply, uint64(id)), part, doc)
	})
}

func (w *worker) wordStats(r *read, stop func() bool) error {
	var words []string
	in := wire.NewReader(r.Data)
	for in.Len() > 0 {
		words = append(words, in.Text())
	}
	if in.Err() != nil {
		return in.Err()
	}
	length, holders, err := index.WordStats(r.parts, words, stop)
	w.reply = binary.AppendUvarint(w.reply, uint64(length))
	for _, n := range holders {
		w.reply = binary.AppendUvarint(w.reply, uint64(n))
	}
	return err
}
