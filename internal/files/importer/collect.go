package importer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"

	"tidewater/internal/model/record"
)

var errDuplicate = errors.New("duplicate id")

// batch is the records of one write, one a line, and for each its row, labelled with its id.
type batch struct {
	lines []byte
	rows  []BadRow
	// wishes has those of the rows that hide themselves, by id.
	wishes wishes
	// exported is set if any row is.
	exported bool
	// origins has the originKey of each row that is a copy of another archive's record.
	origins []string
	// outsideBoxes has the id of each row with outsideBox.
	outsideBoxes []string
}

// collector gathers converted rows into batches. It gives no two records one id, so batches may be written in any order.
type collector struct {
	out        Output
	batchBytes int
	// prefix begins every id.
	prefix string
	// mark, if not nil, is a further property and the two braces that end a record.
	mark []byte
	// archive and source are where the rows go, if their origins are to be noted.
	archive, source string
	// renamed gives the stored ids of rows that have another in the file.
	renamed map[string]string
	// namesakes, if not nil, knows which rows the source has as COLLECTION:ID.
	namesakes *namesakes
	// cutLines has the lines of last rows to refuse, and why.
	cutLines map[int]error
	// visit, if not nil, is shown every row.
	visit   func(*row, *feature)
	ids     seen
	roll    roll
	summary Summary
	first   []byte
}

func (im *Import) newCollector(out Output) *collector {
	return &collector{out: out, batchBytes: batchBytes, prefix: im.options.IDPrefix}
}

func (c *collector) collect(ctx context.Context, chunks <-chan *chunk, batches chan<- *batch) error {
	b := new(batch)
	for chunk := range chunks {
		if <-chunk.converted; chunk.err != nil {
			return chunk.err
		}
		for i := range chunk.rows {
			if len(b.lines) > 0 && len(b.lines)+len(chunk.features[i].rest) > c.batchBytes {
				next := &batch{lines: make([]byte, 0, c.batchBytes+chunkBytes), rows: make([]BadRow, 0, len(b.rows))}
				if err := send(ctx, batches, b); err != nil {
					return err
				}
				b = next
			}
			if err := c.take(b, &chunk.rows[i], &chunk.features[i]); err != nil {
				return err
			}
		}
		c.out.Progress(chunk.bytesRead)
	}
	if len(b.lines) == 0 {
		return nil
	}
	return send(ctx, batches, b)
}

// take adds a row's record to b, or rejects the row.
func (c *collector) take(b *batch, r *row, f *feature) error {
	if f.id != "" {
		if f.id = c.prefix + f.id; !f.derived {
			f.given = f.id
		}
	}
	if f.err == nil {
		if err := c.assignID(f, r.line); err != nil {
			return err
		}
	}
	if f.err == nil && c.cutLines[r.line] != nil {
		f.err = c.cutLines[r.line]
	} else if f.err == nil {
		f.id = cmp.Or(c.renamed[f.id], f.id)
		f.err = c.appendTo(b, r, f)
	}
	if c.visit != nil {
		c.visit(r, f)
	}
	c.count(r, f)
	c.roll.noteRow(r, f)
	if f.err != nil {
		return c.noteBad(r, f)
	}
	return nil
}

func (c *collector) appendLine(lines []byte, id string, rest []byte) []byte {
	if lines = appendRecord(lines, id, rest); c.mark != nil {
		lines = append(lines[:len(lines)-len("}}")], c.mark...)
	}
	return lines
}

func (c *collector) appendTo(b *batch, r *row, f *feature) error {
	lines := c.appendLine(b.lines, f.id, f.rest)
	// The prefix and the mark may have taken it past a limit, and a node would refuse the whole batch.
	if line := lines[len(b.lines):]; len(line) > record.MaxSize/2 || len(f.id) > record.MaxIDSize {
		if _, err := record.Parse(line); err != nil {
			return err
		}
	}
	if c.first == nil {
		c.first = bytes.Clone(lines)
	}
	b.lines, b.exported = append(lines, '\n'), b.exported || f.exported
	b.wishes.add(f.id, f.wish)
	if f.outsideBox {
		b.outsideBoxes = append(b.outsideBoxes, f.id)
	}
	if c.source != "" && f.id == f.servedAs && f.collection != c.archive {
		b.origins = append(b.origins, originKey(f.collection, c.source, f.id))
	}
	b.rows = append(b.rows, BadRow{Line: r.line, LastLine: r.lastLine, Ordinal: r.ordinal, Label: f.id})
	return nil
}

// assignID numbers equal rows that have no id, and tells apart equal ids from
// different collections. Any other repeat is a bad row.
func (c *collector) assignID(f *feature, line int) error {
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
	var first uint64
	var err error
	yields := c.namesakes.mustYield(f)
	if f.err != nil {
		return nil
	}
	if !yields {
		first, err = c.ids.add(f.id, uint64(line), 0)
	}
	if err == nil && f.collection != "" {
		var sameCollection uint64
		sameCollection, err = c.ids.add(f.collection+"\xff"+f.id, uint64(line), 0)
		if renamed := f.collection + ":" + f.id; err == nil && (yields || first > 0 && sameCollection == 0 && len(renamed) <= record.MaxIDSize) {
			f.id = renamed
			if first, err = c.ids.add(f.id, uint64(line), 0); first == 0 {
				c.summary.Renamed++
			}
		}
	}
	if first > 0 {
		f.err = fmt.Errorf("%w: the row on line %d has it too, and is the one loaded; --id names another column, or none", errDuplicate, first)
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
