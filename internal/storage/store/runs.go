package store

import (
	"cmp"
	"io"
	"strings"

	"tidewater/internal/model/record"
	"tidewater/internal/storage/index"
)

// leastRuns is how many runs a batch must fill before it is split. The merge costs CPU, which a usual bulk of 64 MiB is spared.
const leastRuns = 8

// writeRecords makes one durable segment of records with distinct ids. Indexing takes about 25 bytes of memory for each
// word, so many words are indexed in runs, each to a file of its own, which are then merged.
func (s *Store) writeRecords(snap *Snapshot, records []*record.Record) (*segment, error) {
	write := func(run []*record.Record, first *index.Segment) (*segment, error) {
		return s.writeSegment(snap.basis(), func(w io.Writer, like *index.Segment) error {
			_, err := index.Write(w, run, cmp.Or(first, like))
			return err
		})
	}
	runs := splitByWords(records, s.limits.run)
	if len(runs) <= leastRuns {
		return write(records, nil)
	}
	var parts []index.Part
	var first *index.Segment // the others share its compression, so that the merge copies their bodies
	for _, run := range runs {
		seg, err := write(run, first)
		if err != nil {
			return nil, err
		}
		defer s.discard(fileName(seg.file, segmentSuffix))
		defer seg.release()
		parts, first = append(parts, index.Part{Source: seg.Segment}), cmp.Or(first, seg.Segment)
	}
	return s.writeSegment(snap.basis(), func(w io.Writer, _ *index.Segment) error {
		_, err := index.Merge(w, parts, first, func() bool { return false })
		return err
	})
}

// splitByWords cuts records into runs of about so many words. With 0 it makes one run.
func splitByWords(records []*record.Record, most int) (runs [][]*record.Record) {
	const perRecord = 4 // what a record costs besides its words, in words
	start, words := 0, 0
	for i, r := range records {
		if words >= most && most > 0 {
			runs, start, words = append(runs, records[start:i]), i, 0
		}
		words += perRecord + strings.Count(r.Text, " ") + strings.Count(r.Text, "\n") + len(r.Tags)
	}
	return append(runs, records[start:])
}
