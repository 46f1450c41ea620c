package datafile

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/base/bug"
)

// A chunk of rows is converted by one goroutine, and a batch is one write.
const (
	chunkBytes = 128 << 10
	chunkRows  = 1024
	batchBytes = 4 << 20
	converters = 16 // more would outrun the one goroutine that cuts rows
)

// Output takes what an import yields. Reject and Progress are called in the
// file's order, on one goroutine.
type Output struct {
	// Write saves a batch of records, one a line.
	Write func(ctx context.Context, lines []byte) error
	// Writers is how many calls of Write may run at once. With 1, they are in order.
	Writers int
	Reject  func(BadRow)
	// Progress is given the bytes of the file read so far.
	Progress func(bytes int64)
}

// BadRow is a row that was not loaded.
type BadRow struct {
	Line, LastLine int
	Ordinal        int    // of a record in a JSON list, from 1
	Label          string // its id, or else its first cell, if known
	Cause          error
}

func (b BadRow) String() string {
	place := fmt.Sprint("line ", b.Line)
	if b.LastLine > b.Line {
		place += fmt.Sprint(" to ", b.LastLine)
	}
	if b.Ordinal > 0 {
		place += fmt.Sprint(", record ", b.Ordinal)
	}
	if b.Label != "" {
		place += fmt.Sprintf(" (%.60s)", b.Label)
	}
	return fmt.Sprintf("%s: %v", place, b.Cause)
}

// Summary counts the rows of an import.
type Summary struct {
	Records, Bad int
	// Of the records, those with no position, with the time for undated rows,
	// that repeat an earlier row, and whose id gained their collection's name.
	Unplaced, Undated, Repeated, Renamed int
	// Placed counts those that took the footprint of a place, and InUnknownPlaces those that name another. UnknownPlaces quotes some such names.
	Placed, InUnknownPlaces int
	UnknownPlaces           []string
	// Part is how the file says that it is only a part of its table, such as one page, or nil.
	Part error
	// Strange is a member of its last collection that may say so in a way of its own, or "".
	Strange string
	// Worded is a member such as next with words for a value, or "". It may be prose, so it only keeps a sync from deleting.
	Worded string
}

type chunk struct {
	rows      []Row
	features  []Feature
	converted chan struct{}
	err       error // of the conversion
	bytesRead int64
}

// Run reads the whole file. After an error, some of the records may have been written.
func (im *File) Run(ctx context.Context, out Output) (Summary, error) {
	c := im.NewCollector("", out)
	defer c.Close()
	err := im.Collect(ctx, c, func(ctx context.Context, b *Batch) error { return out.Write(ctx, b.Lines) })
	return c.Summary, err
}

// Collect is Run by a collector, whose Output needs no Write.
func (im *File) Collect(ctx context.Context, c *Collector, write func(context.Context, *Batch) error) error {
	// Reading stops if a write fails, and writing if a read fails.
	group, ctx := errgroup.WithContext(ctx)
	chunks, batches := make(chan *chunk, min(converters, runtime.GOMAXPROCS(0))), make(chan *Batch)
	group.Go(func() (err error) {
		defer close(chunks)
		defer bug.Contain(&err)
		return im.readChunks(ctx, group, chunks, &c.Summary)
	})
	group.Go(func() (err error) {
		defer close(batches)
		defer bug.Contain(&err)
		return c.collect(ctx, chunks, batches)
	})
	for range c.Output.Writers {
		group.Go(func() (err error) {
			defer bug.Contain(&err)
			for batch := range batches {
				if err := im.text.err(); err != nil { // a pass that was cut short may have settled how its rows were read
					return err
				} else if err := write(ctx, batch); err != nil {
					return err
				}
			}
			return nil
		})
	}
	err := cmp.Or(group.Wait(), im.text.err())
	c.Summary.Part = cmp.Or(c.Summary.Part, im.partByHeaders(c.Summary.Records+c.Summary.Bad))
	return err
}

func send[T any](ctx context.Context, to chan<- T, value T) error {
	select {
	case to <- value:
		return ctx.Err()
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (im *File) readChunks(ctx context.Context, group *errgroup.Group, chunks chan<- *chunk, summary *Summary) error {
	p := im.newPass()
	p.scanning = nil // the collector has its own Progress
	idle := sync.Pool{New: func() any { return &converter{File: im} }}
	err := p.inChunks(im.format, func(rows []Row) error {
		c := &chunk{rows: rows, features: make([]Feature, len(rows)), converted: make(chan struct{}), bytesRead: p.bytes}
		group.Go(func() error {
			defer close(c.converted)
			defer bug.Contain(&c.err)
			converter := idle.Get().(*converter)
			defer idle.Put(converter)
			for i := range c.rows {
				c.features[i] = converter.convert(&c.rows[i])
			}
			return nil
		})
		return send(ctx, chunks, c)
	})
	if err != nil {
		return err
	}
	if im.Vouched && key(p.claims.gap) == "partial" { // some servers say so of each page but the last
		p.claims.gap = ""
	}
	summary.Part = p.claims.partial(im.format)
	summary.Strange, summary.Worded = p.claims.strange, p.claims.worded
	return nil
}
