package answer

import (
	"time"

	"tidewater/internal/model/suggest"
	"tidewater/internal/storage/store"
)

// suggest answers OpSuggest within a quarter of the time that is left, with what it has found by then.
func (a *Answerer) suggest(j *job, start time.Duration, s *scratch) ([]byte, error) {
	typed, err := suggest.ParseTyped(j.Work.Payload)
	if err != nil {
		return nil, err
	}
	a.handouts.handAll(a.cfg.Store.Seq(), start, j)
	snap := a.cfg.Store.Snapshot()
	defer snap.Release()
	patience := a.patience(j, start, s.trip)
	stop, enough := patience.Stop, start+patience.Within/4
	patience.Within, patience.Stop = max(enough-start, 1), func() bool { return stop() || a.cfg.Clock().Mono > enough }
	found, err := snap.For(a.readerOf(j)).Suggest(typed, patience)
	if err == nil && j.Yields() {
		err = store.ErrStopped
	}
	s.readAt = snap.Seq()
	return found.Append(nil), err
}
