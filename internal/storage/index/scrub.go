package index

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
)

// ScrubBytes is the size of a piece of a segment's file, as Scrub takes them.
const ScrubBytes = 1 << 20

// Pieces returns the number of pieces in the segment's file.
func (s *Segment) Pieces() int { return int((s.Size() + ScrubBytes - 1) / ScrubBytes) }

// Scrub reads one piece from the disk itself, whatever memory holds of it, and returns it if it is sound.
// The pieces together cover all that Verify does.
func (s *Segment) Scrub(piece int) (_ []byte, err error) {
	defer func() {
		if err != nil {
			s.body.raiseAlarm()
		}
	}()
	defer guard(&err, trapFaults())
	at := uint64(piece) * ScrubBytes
	stored, err := s.body.readDisk(at, ScrubBytes)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	inBody := min(uint64(len(stored)), s.layout.Body-min(at, s.layout.Body))
	page := uint32(at / pageBytes)
	s.body.pageIn(s.body.sums, 4*uint64(page), 4*pageCount(inBody))
	s.body.pageIn(s.body.whole(), at+inBody, uint64(len(stored))-inBody)
	for content := range slices.Chunk(stored[:inBody], pageBytes) {
		if !hasSum(s.body.sums, page, content) {
			panic(badPage(page))
		}
		page++
	}
	// What follows the body is checked in memory, so the disk must have the same.
	if rest := stored[inBody:]; len(rest) > 0 && !bytes.HasPrefix(s.body.whole()[at+inBody:], rest) {
		panic(damage("its end differs on the disk"))
	}
	if piece == s.Pieces()-1 {
		s.body.pageIn(s.body.whole(), s.layout.Body, uint64(s.Size()))
		l, _, err := readFooter(s.body.whole())
		if err != nil || l.badFooter || checksum(s.body.parity) != s.layout.ParitySum {
			panic(damage("its parity or its footer fails its checksum"))
		}
	}
	return stored, nil
}

// deadRows is about how many bytes the rows of a segment's deleted docs take.
type deadRows struct {
	mu      sync.Mutex
	deleted version
	bytes   uint64
}

// DeadShare estimates the share of the bytes of all rows that deleted docs take. It reads the entries
// of those that were deleted since the last call or, if it cannot tell which they are, of a sample.
func (s *Segment) DeadShare(deleted Bitmap) (_ float64, err error) {
	const sampleDocs = 1024
	defer guard(&err, trapFaults())
	dead := &s.dead
	dead.mu.Lock()
	defer dead.mu.Unlock()
	total, step := dead.bytes, 1
	docs, known := deleted.since(dead.deleted)
	if !known {
		total, docs, step = 0, slices.Collect(deleted.All()), deleted.Len()/sampleDocs+1
	}
	r := s.wary()
	for run := range slices.Chunk(docs, step) {
		rows := r.rowsOf(run[0] >> leafBits)
		total += (rows.extent(run[0]).Len + uint64(rows.shape.bytes)) * uint64(len(run))
	}
	dead.deleted, dead.bytes = deleted.version(), total
	return float64(total) / float64(s.layout.Groups.At-s.layout.Book.Len), nil
}
