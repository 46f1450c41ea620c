package importer

import (
	"context"
	"fmt"
	"runtime"
	"strconv"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/record"
)

// A chunk of rows is converted by one goroutine, and a batch is one write.
const (
	chunkBytes = 128 << 10
	chunkRows  = 1024
	batchBytes = 4 << 20
	converters = 8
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
}

type chunk struct {
	rows      []row
	features  []feature
	converted chan struct{}
	bytesRead int64
}

// Run reads the whole file. After an error, some of the records may have been written.
func (im *Import) Run(ctx context.Context, out Output) (Summary, error) {
	// Reading stops if a write fails, and writing if a read fails.
	group, ctx := errgroup.WithContext(ctx)
	chunks, batches := make(chan *chunk, min(converters, runtime.GOMAXPROCS(0))), make(chan []byte)
	c := collector{out: out}
	group.Go(func() error {
		defer close(chunks)
		return im.readChunks(ctx, group, chunks)
	})
	group.Go(func() error {
		defer close(batches)
		return c.collect(ctx, chunks, batches)
	})
	for range out.Writers {
		group.Go(func() error {
			for batch := range batches {
				if err := out.Write(ctx, batch); err != nil {
					return err
				}
			}
			return nil
		})
	}
	err := group.Wait()
	return c.summary, err
}

func send[T any](ctx context.Context, to chan<- T, value T) error {
	select {
	case to <- value:
		return ctx.Err()
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (im *Import) readChunks(ctx context.Context, group *errgroup.Group, chunks chan<- *chunk) error {
	p := im.newPass()
	var rows []row
	size := 0
	flush := func() error {
		c := &chunk{rows: rows, features: make([]feature, len(rows)), converted: make(chan struct{}), bytesRead: p.bytes}
		rows, size = make([]row, 0, len(rows)), 0
		group.Go(func() error {
			defer close(c.converted)
			converter := converter{Import: im}
			for i := range c.rows {
				c.features[i] = converter.convert(&c.rows[i])
			}
			return nil
		})
		return send(ctx, chunks, c)
	}
	for r := range p.rows(im.format) {
		if rows, size = append(rows, r), size+r.size; size >= chunkBytes || len(rows) == chunkRows {
			if err := flush(); err != nil {
				return err
			}
		}
	}
	if p.err != nil {
		return p.err
	}
	return flush()
}

// collector gives no two records one id, so batches may be written in any order.
type collector struct {
	out     Output
	ids     seen
	summary Summary
}

func (c *collector) collect(ctx context.Context, chunks <-chan *chunk, batches chan<- []byte) error {
	defer c.ids.close()
	var batch []byte
	for chunk := range chunks {
		<-chunk.converted
		for i := range chunk.rows {
			r, f := &chunk.rows[i], &chunk.features[i]
			if f.err == nil {
				if err := c.settleID(f, r.line); err != nil {
					return err
				}
			}
			if c.count(r, f); f.err == nil {
				batch = append(appendRecord(batch, f.id, f.rest), '\n')
			}
		}
		if len(batch) >= batchBytes {
			if err := send(ctx, batches, batch); err != nil {
				return err
			}
			batch = make([]byte, 0, batchBytes+batchBytes/4)
		}
		c.out.Progress(chunk.bytesRead)
	}
	if len(batch) == 0 {
		return nil
	}
	return send(ctx, batches, batch)
}

// settleID numbers equal rows that have no id, and tells apart equal ids from
// different collections. Any other repeat is a bad row.
func (c *collector) settleID(f *feature, line int) error {
	if f.derived {
		before, err := c.ids.add("\xff"+f.id, 1, 1) // no id holds this byte
		if before > 0 {
			f.id += "-" + strconv.FormatUint(before+1, 10)
			c.summary.Repeated++
		}
		if err != nil {
			return err
		}
	}
	first, err := c.ids.add(f.id, uint64(line), 0)
	if err == nil && f.collection != "" {
		var sameCollection uint64
		sameCollection, err = c.ids.add(f.collection+"\xff"+f.id, uint64(line), 0)
		if renamed := f.collection + ":" + f.id; err == nil && first > 0 && sameCollection == 0 && len(renamed) <= record.MaxIDSize {
			f.id = renamed
			if first, err = c.ids.add(f.id, uint64(line), 0); first == 0 {
				c.summary.Renamed++
			}
		}
	}
	if first > 0 {
		f.err = fmt.Errorf("duplicate id: the row on line %d has it too, and is the one loaded", first)
	}
	return err
}

func (c *collector) count(r *row, f *feature) {
	if f.err != nil {
		bad := BadRow{Line: r.line, LastLine: r.lastLine, Ordinal: r.ordinal, Cause: f.err}
		if f.id != "" && !f.derived {
			bad.Label = f.id
		} else if len(r.cells) > 0 {
			bad.Label = r.cells[0]
		}
		c.summary.Bad++
		c.out.Reject(bad)
		return
	}
	c.summary.Records++
	if f.unplaced {
		c.summary.Unplaced++
	}
	if f.undated {
		c.summary.Undated++
	}
}
