package answer

import (
	"cmp"
	"slices"
	"time"

	"tidewater/internal/model/idset"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/store"
	"tidewater/internal/transport/ask"
)

// maxScratch is the largest buffer that is kept for the next ask. It holds a piece of a large page, and the pool drops it when idle.
const maxScratch = 2 << 20

// scratch is one worker's buffers.
type scratch struct {
	found
	result store.Result
	frame  []byte
	trip   *trip  // of the ask, or nil
	readAt uint64 // the write sequence of the reply's records and counts, or zero if it has none
}

// search answers OpSearch. The reply is valid until s is used again.
func (a *Answerer) search(j *job, start time.Duration, s *scratch) ([]byte, error) {
	for now := start; now < j.Deadline; now = a.cfg.Clock().Mono {
		seq := a.cfg.Store.Seq()
		if f, cached := a.caches[a.readerOf(j)].get(j.Work.Payload, seq); cached {
			if a.Stats.Cached.Add(1); a.handCached(f, seq, j) {
				s.readAt = seq
				return f.payload, nil
			}
		} else if handed, err := a.read(j, now, s); handed || err != nil {
			return s.payload, err
		}
	}
	return nil, store.ErrStopped
}

// handCached hands out the records of a reply that was read at a write sequence, and reports false if one may have been deleted since.
func (a *Answerer) handCached(f found, seq uint64, j *job) bool {
	now := a.cfg.Clock().Mono
	if f.grouped {
		if a.handouts.handAll(seq, now, j); a.cfg.Store.Seq() != seq {
			return false
		}
	}
	return a.handouts.hand(f.handed, seq, now, j)
}

// read runs the search into s.found, and hands its records out. It reports false if one has been deleted meanwhile.
func (a *Answerer) read(j *job, began time.Duration, s *scratch) (handed bool, err error) {
	req, err := ask.ParseSearch(j.Work.Payload)
	if err != nil {
		return false, err
	}
	q, err := a.queries.Decode(req.Query)
	if err != nil {
		return false, err
	}
	if req.Since != nil {
		return a.readChanges(j, &req, q, began, s)
	}
	if s.grouped = len(req.Page.Groupings) > 0; s.grouped {
		a.handouts.handAll(a.cfg.Store.Seq(), began, j)
	}
	name, now := askName{j.From, cmp.Or(req.Resumes, j.ID)}, began
	var page *unfinished
	if req.Resumes != 0 {
		page = a.unfinished.take(name, began)
	}
	keep := page != nil // an ask that yields to others comes back for it
	if page == nil {
		page = &unfinished{snap: a.cfg.Store.Snapshot(), ends: j.Deadline}
	}
	defer func() {
		if keep {
			a.unfinished.keep(name, page, now)
		} else {
			page.snap.Release()
		}
	}()
	fetch, seq := store.Fetch{Hits: req.Bodies, Bytes: req.Room()}, page.snap.Seq()
	if err = page.snap.For(a.readerOf(j)).SearchWithin(&s.result, q, req.Page, fetch, a.patience(j, began, s.trip)); err != nil {
		return false, err
	}
	s.readAt = seq
	more := s.encode(&req, seq, page.held)
	if now = a.cfg.Clock().Mono; !more && req.Resumes == 0 && req.Undeleted == 0 && now-began > worthCaching {
		a.caches[a.readerOf(j)].put(j.Work.Payload, seq, s.found)
	}
	// The records that the page holds already need no check: their deletes are waiting.
	handed = len(s.handed) == 0 && page.held != nil || a.handouts.hand(s.handed, seq, now, j)
	// A delete that is noted after this waits for the records that were just handed out.
	if req.Undeleted > 0 && (!a.cfg.HearsOfAllDeletes || a.lately.mayHaveLost(s.result.Hits, j.Arrived-req.Undeleted)) {
		s.payload, more = ask.AppendSeq(ask.AppendHits(s.payload[:0], false, 0), seq), false
	}
	if keep = handed && more; keep {
		page.held = idset.Of(slices.Concat(page.held, s.handed))
	}
	return handed, nil
}

// encode makes s.found of s.result, and reports whether the planner may come back for a piece. The records that it
// hands out are then all of the hits, and otherwise those that are sent; but none that is held already.
func (s *scratch) encode(req *ask.Search, seq uint64, held idset.Set) (more bool) {
	res, bytes := &s.result, 0
	for _, hit := range res.Hits {
		bytes += len(hit.ID)
	}
	s.payload, s.handed = ask.AppendSeq(ask.AppendHits(s.payload[:0], res.More, res.Count), seq), s.handed[:0]
	sent := 0 // the hits with records are the first
	for i, hit := range res.Hits {
		if bytes += len(hit.Body); !req.Keeps(bytes) {
			hit.Body = nil
		}
		if hit.Body != nil {
			if sent = i + 1; req.ETags {
				hit.Body = []byte(record.ETag(hit.Body))
			}
		}
		s.payload = ask.AppendRest(ask.AppendHit(s.payload, hit.Rank, hit.ID, hit.Body), hit.Rest)
	}
	for _, table := range res.Tables {
		s.payload = ask.AppendTable(s.payload, table)
	}
	if more = sent < len(res.Hits) && (sent < req.Bodies || req.Bytes > 0); more {
		sent = len(res.Hits)
	}
	for _, hit := range res.Hits[:sent] {
		if hash := hashID(hit.ID); !held.HasAny([]uint64{hash}) {
			s.handed = append(s.handed, hash)
		}
	}
	return more
}

// wordStats answers OpStats.
func (a *Answerer) wordStats(j *job, s *scratch) ([]byte, error) {
	q, err := a.queries.Decode(j.Work.Payload)
	if err != nil {
		return nil, err
	}
	snap := a.cfg.Store.Snapshot()
	defer snap.Release()
	stats, start := ask.Stats{Seq: snap.Seq()}, a.cfg.Clock().Mono
	if a.cfg.Incarnation != nil {
		stats.Incarnation = a.cfg.Incarnation()
	}
	stats.Records, stats.Words, stats.Holding, err = snap.For(a.readerOf(j)).WordStatsWithin(q.ScoredWords(), a.patience(j, start, s.trip))
	return stats.Append(nil), err
}
