package shelf

import (
	"errors"
	"slices"
	"time"

	"tidewater/internal/storage/shelf/layout"
	"tidewater/internal/summary"
)

// retryEvery is how often a fold that has come far asks again for a segment that no shelf has given.
const retryEvery = 30 * time.Second

// entryHolders is what one fold knows of the shelves from which it gets entries.
type entryHolders struct {
	*Client
	table *layout.Table
	// failed has a bit for each of a segment's copies that has failed.
	failed             map[int]uint8
	failures           error
	began, workedUntil time.Duration
}

func (c *Client) holdersIn(t *layout.Table) entryHolders {
	return entryHolders{Client: c, table: t, failed: map[int]uint8{}, failures: ErrUnavailable, began: c.host.Now(), workedUntil: c.host.Now()}
}

// segmentsAfter lists those that may have records which were written after a sequence, unless a load is bringing more.
func (h *entryHolders) segmentsAfter(seq uint64) (segments []int, _ error) {
	if h.host.Now() < time.Duration(h.expectedUntil.Load()) {
		return nil, summary.ErrNotYet
	}
	for i, seg := range h.table.Segments {
		if (&summary.Source{Newest: seg.Newest}).After(seq) {
			segments = append(segments, i)
		}
	}
	return segments, nil
}

func (h *entryHolders) names(segments []int) (names []layout.Name) {
	for _, segment := range segments {
		names = append(names, h.table.Segments[segment].Digest.Name())
	}
	return names
}

func (h *entryHolders) isUp(at int) bool { return h.peer(h.table.Shelves[at].Key).surveyed.Load() }

// shelfFor returns the first of a segment's shelves that is known to be up and has not failed, or -1.
func (h *entryHolders) shelfFor(segment int) int {
	for i, at := range h.table.Segments[segment].Copies {
		if h.failed[segment]>>i&1 == 0 && h.isUp(at) {
			return at
		}
	}
	return -1
}

// fail notes that a shelf has not given the entries of some segments.
func (h *entryHolders) fail(cause error, at int, segments ...int) {
	h.failures = errors.Join(h.failures, cause)
	for _, segment := range segments {
		h.failed[segment] |= 1 << slices.Index(h.table.Segments[segment].Copies, at)
	}
}

// awaitShelves pauses a fold that can get no further, or returns its failures. Work is not given up until shelves have had as
// long again to come back.
func (h *entryHolders) awaitShelves() error {
	if h.host.Now()+retryEvery-h.workedUntil > h.workedUntil-h.began {
		return h.failures
	}
	h.tryAgainAfter(retryEvery)
	return nil
}

func (h *entryHolders) tryAgainAfter(pause time.Duration) {
	h.host.NewSignal().Wait(pause)
	h.failures, h.failed = ErrUnavailable, map[int]uint8{}
}
