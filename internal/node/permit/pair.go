package permit

import (
	"slices"
	"time"

	"tidewater/internal/model/idset"
	"tidewater/internal/search/answer"
	"tidewater/internal/transport/ask"
)

// In a pair, the other machine may acknowledge a delete while this one sends a listing that it has forwarded, or a reply
// from before it lost the lead. That delete waits until this machine has shown it and Held is over, or else until well
// after this machine's lease has run out. So a reply sends only under a lease, and stops once the delete is shown.

// DeletedElsewhere withdraws the records of an entry that the other machine may acknowledge. It is called before the store shows the entry.
func (s *Registry) DeletedElsewhere(seq uint64, ids []string) {
	open := s.opened()
	if len(open) == 0 {
		return
	}
	r := Removal{idset.OfIDs(ids), seq}
	for _, o := range open {
		if !o.tell(r) {
			continue
		}
		if o.cutOff(r); o.far == nil {
			continue
		}
		sent := &r.IDs
		s.mu.Lock()
		s.travelling = append(s.travelling, sent)
		s.mu.Unlock()
		go func() {
			o.far.Await(o.forgotten)
			s.mu.Lock()
			defer s.mu.Unlock()
			i := slices.Index(s.travelling, sent)
			s.travelling = slices.Delete(s.travelling, i, i+1)
		}()
	}
}

// Held returns how long any of ids, which DeletedElsewhere has been given, may still be on its way to a client. A later call may give less.
func (s *Registry) Held(ids []string) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.travelling) == 0 {
		return 0
	}
	set := idset.OfIDs(ids)
	if slices.Contains(ids, answer.AnyID) || slices.ContainsFunc(s.travelling, func(sent *idset.Set) bool { return sent.Overlaps(set) }) {
		return ask.Linger
	}
	return 0
}
