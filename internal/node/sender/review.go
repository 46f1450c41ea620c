package sender

import (
	"context"
	"slices"
	"time"

	"tidewater/internal/model/query"
	"tidewater/internal/model/sources"
)

// The time between reviews doubles within these bounds, since a link may be paid for by the byte.
const soonestReview, latestReview = 5 * time.Second, 10 * time.Minute

// review offers the receiver again those of its earlier refusals that no later change has replaced.
func (s *Sender) review(ctx context.Context, earlier []change) error {
	wasRefused := map[[2]string]bool{}
	for _, c := range earlier {
		wasRefused[[2]string{c.ID, c.ETag}] = true
	}
	offers := slices.DeleteFunc(slices.Clone(s.state.Refused), func(c change) bool { return !wasRefused[[2]string{c.ID, c.ETag}] })
	for part := range slices.Chunk(offers, query.MaxLimit) {
		part, err := s.stillCurrent(ctx, part)
		for s.bytes = leastBytes; err == nil && len(part) > 0; {
			req := s.piece(part)
			n := len(req.Features) + len(req.Deleted)
			err = s.offerAgain(ctx, req, part[:n])
			part = part[n:]
		}
		if err != nil {
			return err
		}
	}
	s.reviewed, s.reviewAfter = time.Now(), min(max(2*s.reviewAfter, soonestReview), latestReview)
	return nil
}

// offerAgain makes a batch of only those of a request's changes that the receiver would now take. In a batch that was cut
// short, the delete which makes room for a record could not be told from one that followed its arrival.
func (s *Sender) offerAgain(ctx context.Context, req sources.Forward, offers []change) error {
	req.DryRun = true
	reply, err := s.offer(ctx, req)
	if err != nil {
		return err
	}
	refused := s.report(req, reply)
	next, wanted := s.state.withoutRefused(offers), []change(nil)
	for _, c := range offers {
		if slices.Contains(refused, c.ID) {
			next.Refused = append(next.Refused, change{ID: c.ID, ETag: c.ETag})
		} else {
			wanted = append(wanted, c)
		}
	}
	if err := s.keep(next.withBatch(wanted)); err != nil || len(wanted) == 0 {
		return err
	}
	return s.send(ctx, wanted)
}
