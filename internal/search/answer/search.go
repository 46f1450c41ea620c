package answer

import (
	"time"

	"tidewater/internal/search/ask"
	"tidewater/internal/storage/store"
)

// maxScratch is the largest buffer that is kept for the next ask. It holds a piece of a large page, and the pool drops it when idle.
const maxScratch = 2 << 20

// scratch is one worker's buffers.
type scratch struct {
	found
	result store.Result
	frame  []byte
}

// search answers OpSearch. The reply is valid until s is used again.
func (a *Answerer) search(j *job, start time.Duration, s *scratch) ([]byte, error) {
	for now := start; now < j.Deadline; {
		seq := a.cfg.Store.Seq()
		f, cached := a.cache.get(j.Work.Payload, seq)
		if cached {
			a.Stats.Cached.Add(1)
		} else {
			var err error
			if seq, err = a.read(j, now, s); err != nil {
				return nil, err
			}
			f = s.found
		}
		began := now
		now = a.cfg.Clock().Mono
		if !cached && now-began > worthCaching {
			a.cache.put(j.Work.Payload, seq, f)
		}
		if a.handouts.hand(f.handed, seq, now, j.Deadline) {
			return f.payload, nil
		}
	}
	return nil, store.ErrStopped
}

// read runs the search into s.found, and returns the write sequence that it saw.
func (a *Answerer) read(j *job, now time.Duration, s *scratch) (seq uint64, err error) {
	req, err := ask.ParseSearch(j.Work.Payload)
	if err != nil {
		return 0, err
	}
	q, err := a.queries.Decode(req.Query)
	if err != nil {
		return 0, err
	}
	snap := a.cfg.Store.Snapshot()
	defer snap.Release()
	res, fetch := &s.result, store.Fetch{Hits: req.Bodies, Bytes: req.Room()}
	if err = snap.Search(res, q, req.Page, fetch, func() bool { return a.stops(j, now) }); err != nil {
		return 0, err
	}
	s.payload, s.handed = ask.AppendHits(s.payload[:0], res.More, res.Count), s.handed[:0]
	bytes := 0
	for _, hit := range res.Hits {
		bytes += len(hit.ID)
	}
	for _, hit := range res.Hits {
		if bytes += len(hit.Body); !req.Keeps(bytes) {
			hit.Body = nil
		}
		if hit.Body != nil {
			s.handed = append(s.handed, hashID(hit.ID))
		}
		s.payload = ask.AppendHit(s.payload, hit.Rank, hit.ID, hit.Body)
	}
	for _, table := range res.Tables {
		s.payload = ask.AppendTable(s.payload, table)
	}
	return snap.Seq(), nil
}

// wordStats answers OpStats.
func (a *Answerer) wordStats(j *job) ([]byte, error) {
	q, err := a.queries.Decode(j.Work.Payload)
	if err != nil {
		return nil, err
	}
	snap := a.cfg.Store.Snapshot()
	defer snap.Release()
	var stats ask.Stats
	start := a.cfg.Clock().Mono
	stats.Records, stats.Words, stats.Holding, err = snap.WordStats(q.ScoredWords(), func() bool { return a.stops(j, start) })
	return stats.Append(nil), err
}
