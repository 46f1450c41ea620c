package abridged

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/wire"
	"tidewater/internal/local/corpus"
	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
	"tidewater/internal/summary"
	"tidewater/internal/summary/entry"
)

// segmentRecords is how many of an archive's indexes one summary stands for.
const segmentRecords = 1 << 20

// Record returns a version as a node would read it. It fills r on the way.
func Record(c *corpus.Corpus, r *corpus.Record, v corpus.Version) (*record.Record, error) {
	c.Fill(r, v)
	return record.Parse(c.AppendJSON(make([]byte, 0, 1<<10), r))
}

// Summarise returns the summaries of an archive's wanted records, as Stored makes them.
// It holds a place in working for each one that it is making.
func Summarise(c *corpus.Corpus, archive int, wanted func(index uint64) bool, working chan struct{}) ([][]byte, error) {
	return inPieces(uint64(c.Members[archive].Size), segmentRecords, working, func(from, to uint64) ([]byte, error) {
		var made corpus.Record
		return Stored(func(yield func(*record.Record)) error {
			for index := from; index < to; index++ {
				if !wanted(index) {
					continue
				}
				r, err := Record(c, &made, corpus.Version{Key: corpus.Key{Archive: archive, Index: index}})
				if err != nil {
					return err
				}
				yield(r)
			}
			return nil
		})
	})
}

// inPieces summarises the indexes below size, so many at a time. It holds a place in working for each piece.
func inPieces(size, piece uint64, working chan struct{}, summarise func(from, to uint64) ([]byte, error)) ([][]byte, error) {
	stored := make([][]byte, (size+piece-1)/piece)
	var group errgroup.Group
	for i := range uint64(len(stored)) {
		working <- struct{}{}
		group.Go(func() (err error) {
			defer func() { <-working }()
			stored[i], err = summarise(i*piece, min((i+1)*piece, size))
			return err
		})
	}
	return stored, group.Wait()
}

// Stored returns the outline of some records, after its length, and then the run of their entries.
func Stored(records func(yield func(*record.Record)) error) ([]byte, error) {
	var outliner summary.Outliner
	var runs []entry.Run
	source := summary.Source{Parse: func(yield func(*record.Record, uint64)) error {
		return records(func(r *record.Record) {
			outliner.AddRow(r)
			for _, tag := range r.Tags {
				outliner.AddTerm(tag)
			}
			if yield(r, 0); r.HasExtras {
				outliner.AddCensus(property.CensusOf([]*record.Record{r}))
			}
		})
	}}
	err := source.Runs(0, func(run entry.Run) error {
		runs = append(runs, run)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return encode(&outliner, runs)
}

func encode(outliner *summary.Outliner, runs []entry.Run) ([]byte, error) {
	var outline bytes.Buffer
	run, err := entry.Join(runs...)
	err = errors.Join(err, outliner.Outline().Write(&outline))
	return slices.Concat(wire.AppendBytes(nil, outline.Bytes()), run), err
}

// Source returns the result of Stored as a publisher reads it, for records that were written up to a sequence.
func Source(stored []byte, newest uint64) (summary.Source, error) {
	r := wire.NewReader(stored)
	outline := r.Bytes()
	run, err := entry.CheckRun(r.Take(r.Len()))
	if err != nil {
		return summary.Source{}, fmt.Errorf("%w, or of an earlier format", err)
	}
	return summary.Source{
		Records: int(run.Records()), Newest: newest,
		LoadOutline: func() (*summary.Summary, error) {
			return summary.ReadOutline(io.NewSectionReader(bytes.NewReader(outline), 0, int64(len(outline))))
		},
		Entries: func(_ uint64, emit func(entry.Run) error) error { return emit(run) },
	}, nil
}
