package datafile

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"

	"tidewater/internal/files/idtable"
	"tidewater/internal/model/record"
)

// ErrDuplicate is within the error of a row that repeats an id.
var ErrDuplicate = errors.New("duplicate id")

// Batch is the records of one write, one a line, and for each its row, labelled with its id.
type Batch struct {
	Lines []byte
	Rows  []BadRow
	// Wishes has those of the rows that hide themselves, by id.
	Wishes Wishes
	// Exported is set if any row is.
	Exported bool
	// Origins has what the collector's Origin has returned.
	Origins []string
	// OutsideBoxes has the id of each row with outsideBox.
	OutsideBoxes []string
}

// Collector gathers converted rows into batches. It gives no two records one id, so batches may be written in any order.
type Collector struct {
	Output     Output
	BatchBytes int
	// Origin, if not nil, returns what to add to a batch's Origins for a record that is as a node has served it, or "".
	Origin func(*Feature) string
	// Renamed gives the stored ids of rows that have another in the file.
	Renamed map[string]string
	// Yields, if not nil, reports whether a row must be COLLECTION:ID though it is the first with its id. It may fail the row.
	Yields func(*Feature) bool
	// Chosen, if not nil, comes before each good row whose id is derived or guessed. It may set Renamed, and its error ends the reading.
	Chosen func(*Feature) error
	// CutLines has the lines of last rows to refuse, and why.
	CutLines map[int]error
	// Visit, if not nil, is shown every row.
	Visit func(*Row, *Feature)

	// These are what the reading has shown. First is its first record.
	Roll    Roll
	Summary Summary
	First   []byte
	// Unloaded has the wishes of its bad rows.
	Unloaded Wishes

	ids idtable.Table
	// prefix begins every id.
	prefix string
	// mark, if not nil, is a further property and the two braces that end a record.
	mark []byte
}

// NewCollector returns one for a single reading. Each record names a source, unless that is empty. The caller closes it.
func (im *File) NewCollector(source string, out Output) *Collector {
	c := &Collector{Output: out, BatchBytes: batchBytes, prefix: im.options.IDPrefix}
	if source != "" {
		c.mark = append(appendString(appendKey(nil, record.SourceProperty), source), "}}"...)
	}
	return c
}

// Err reports damage to the ids, after which StandsFor may be wrong.
func (c *Collector) Err() error { return c.ids.Err() }

// Close releases the ids.
func (c *Collector) Close() error { return c.ids.Close() }

func (c *Collector) collect(ctx context.Context, chunks <-chan *chunk, batches chan<- *Batch) error {
	b := new(Batch)
	for chunk := range chunks {
		if <-chunk.converted; chunk.err != nil {
			return chunk.err
		}
		for i := range chunk.rows {
			if len(b.Lines) > 0 && len(b.Lines)+len(chunk.features[i].Rest) > c.BatchBytes {
				next := &Batch{Lines: make([]byte, 0, c.BatchBytes+chunkBytes), Rows: make([]BadRow, 0, len(b.Rows))}
				if err := send(ctx, batches, b); err != nil {
					return err
				}
				b = next
			}
			if err := c.take(b, &chunk.rows[i], &chunk.features[i]); err != nil {
				return err
			}
		}
		c.Output.Progress(chunk.bytesRead)
	}
	if len(b.Lines) == 0 {
		return nil
	}
	return send(ctx, batches, b)
}

// take adds a row's record to b, or rejects the row.
func (c *Collector) take(b *Batch, r *Row, f *Feature) error {
	if f.ID != "" {
		if f.ID = c.prefix + f.ID; !f.Derived {
			f.Given = f.ID
		}
	}
	if f.Err == nil && c.Chosen != nil && (f.Derived || f.Guessed) {
		if err := c.Chosen(f); err != nil {
			return err
		}
	}
	if f.Err == nil {
		if err := c.assignID(f, r.Line); err != nil {
			return err
		}
	}
	if f.Err == nil && c.CutLines[r.Line] != nil {
		f.Err = c.CutLines[r.Line]
	} else if f.Err == nil {
		f.ID = cmp.Or(c.Renamed[f.ID], f.ID)
		f.Err = c.appendTo(b, r, f)
	}
	if c.Visit != nil {
		c.Visit(r, f)
	}
	c.count(r, f)
	c.Roll.noteRow(r, f)
	if f.Err != nil {
		c.noteWishes(f)
		return c.noteBad(r, f)
	}
	return nil
}

// AppendLine adds a record, with no line break.
func (c *Collector) AppendLine(lines []byte, id string, rest []byte) []byte {
	if lines = appendRecord(lines, id, rest); c.mark != nil {
		lines = append(lines[:len(lines)-len("}}")], c.mark...)
	}
	return lines
}

func (c *Collector) appendTo(b *Batch, r *Row, f *Feature) error {
	lines := c.AppendLine(b.Lines, f.ID, f.Rest)
	// The prefix and the mark may have taken it past a limit, and a node would refuse the whole batch.
	if line := lines[len(b.Lines):]; len(line) > record.MaxSize/2 || len(f.ID) > record.MaxIDSize {
		if _, err := record.Parse(line); err != nil {
			return err
		}
	}
	if c.First == nil {
		c.First = bytes.Clone(lines)
	}
	b.Lines, b.Exported = append(lines, '\n'), b.Exported || f.exported
	b.Wishes.Add(f.ID, f.Wish)
	if f.outsideBox {
		b.OutsideBoxes = append(b.OutsideBoxes, f.ID)
	}
	if c.Origin != nil && f.ID == f.servedAs {
		if origin := c.Origin(f); origin != "" {
			b.Origins = append(b.Origins, origin)
		}
	}
	b.Rows = append(b.Rows, BadRow{Line: r.Line, LastLine: r.LastLine, Ordinal: r.Ordinal, Label: f.ID})
	return nil
}

// assignID numbers equal rows that have no id, and tells apart equal ids from
// different collections. Any other repeat is a bad row.
func (c *Collector) assignID(f *Feature, line int) error {
	if f.Derived {
		before, err := c.ids.Add("\xff"+f.ID, 1, 1) // no id holds this byte
		if before > 0 {
			f.ID += "-" + strconv.FormatUint(before+1, 10)
			c.Summary.Repeated++
		}
		if err != nil {
			return err
		}
	}
	var first uint64
	var err error
	yields := c.Yields != nil && c.Yields(f)
	if f.Err != nil {
		return nil
	}
	if !yields {
		first, err = c.ids.Add(f.ID, uint64(line), 0)
	}
	if err == nil && f.Collection != "" {
		var sameCollection uint64
		sameCollection, err = c.ids.Add(f.Collection+"\xff"+f.ID, uint64(line), 0)
		if renamed := f.Collection + ":" + f.ID; err == nil && (yields || first > 0 && sameCollection == 0 && len(renamed) <= record.MaxIDSize) {
			f.ID = renamed
			if first, err = c.ids.Add(f.ID, uint64(line), 0); first == 0 {
				c.Summary.Renamed++
			}
		}
	}
	if first > 0 {
		f.Err = fmt.Errorf("%w: the row on line %d has it too, and is the one loaded; --id names another column, or none", ErrDuplicate, first)
	}
	return err
}

func (c *Collector) count(r *Row, f *Feature) {
	if f.Err != nil {
		bad := BadRow{Line: r.Line, LastLine: r.LastLine, Ordinal: r.Ordinal, Cause: f.Err}
		if f.ID != "" && !f.Derived {
			bad.Label = f.ID
		} else if len(r.Cells) > 0 {
			bad.Label = r.Cells[0]
		}
		c.Summary.Bad++
		c.Output.Reject(bad)
		return
	}
	c.Summary.Records++
	c.Summary.notePlace(f)
	if f.unplaced {
		c.Summary.Unplaced++
	}
	if f.undated {
		c.Summary.Undated++
	}
}
