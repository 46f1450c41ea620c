package abridged

import (
	"bytes"
	"io"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/model/record"
	"tidewater/internal/summary"
	"tidewater/internal/testing/tidebench/corpus"
)

// segmentRecords is how many of an archive's indexes one summary stands for.
const segmentRecords = 1 << 20

// Record returns a version as a node would read it. It fills r on the way.
func Record(c *corpus.Corpus, r *corpus.Record, v corpus.Version) (*record.Record, error) {
	c.Fill(r, v)
	return record.Parse(c.AppendJSON(make([]byte, 0, 1<<10), r))
}

// Summarise returns the stored summaries of an archive's wanted records, as its segments would have them.
// It holds a place in working for each one that it is making.
func Summarise(c *corpus.Corpus, archive int, wanted func(index uint64) bool, working chan struct{}) ([][]byte, error) {
	size := uint64(c.Members[archive].Size)
	stored := make([][]byte, (size+segmentRecords-1)/segmentRecords)
	var group errgroup.Group
	for i := range uint64(len(stored)) {
		working <- struct{}{}
		group.Go(func() (err error) {
			defer func() { <-working }()
			var b summary.Builder
			var made corpus.Record
			for index := i * segmentRecords; index < min((i+1)*segmentRecords, size); index++ {
				if !wanted(index) {
					continue
				}
				r, err := Record(c, &made, corpus.Version{Key: corpus.Key{Archive: archive, Index: index}})
				if err != nil {
					return err
				}
				b.Add(0, r)
			}
			stored[i], err = Stored(b.Summary())
			return err
		})
	}
	return stored, group.Wait()
}

// Stored returns a summary as a segment stores it.
func Stored(s *summary.Summary) ([]byte, error) {
	var stored bytes.Buffer
	err := s.Write(&stored)
	return bytes.Clone(stored.Bytes()), err
}

// Source returns a stored summary as a publisher reads it.
func Source(stored []byte) (summary.Source, error) {
	r := io.NewSectionReader(bytes.NewReader(stored), 0, int64(len(stored)))
	name, err := summary.NameOf(r)
	return summary.Source{
		Name:        name,
		Load:        func() (*summary.Summary, error) { return summary.Read(r) },
		LoadOutline: func() (*summary.Summary, error) { return summary.ReadOutline(r) },
	}, err
}
