package spreadsheet

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"tidewater/internal/base/vfs"
)

// Limits on a workbook. Its shared texts are held in memory.
const (
	maxUnpacked = 2 << 30
	maxCSV      = 2 << 30
)

var errTooLarge = errors.New("the workbook is too large (over 2 GiB unpacked): save the sheet as CSV")

func damaged(cause error) error { return fmt.Errorf("the workbook is damaged or cut short: %w", cause) }

// Worksheet describes a sheet that was written as CSV.
type Worksheet struct {
	Name string
	// Others are the names of the workbook's other sheets.
	Others []string

	rows []extent
	// captions has the last line of each distinct one in each column.
	captions map[int]map[string]int
}

// extent is the place of a row in the CSV.
type extent struct {
	line  int // its first, from 1
	bytes int // without padding or the end of its last line
	cells int
	// uncalculated is the column, from 1, of a formula that has no result, or 0.
	uncalculated int
}

// Row returns the number of the row that holds a line of the CSV. They differ after a cell with a line break.
func (s *Worksheet) Row(line int) int {
	after, _ := slices.BinarySearchFunc(s.rows, line+1, func(e extent, line int) int { return e.line - line })
	return after
}

// Full reports whether the sheet ends in the last row that one can have, or could while it was an .xls file.
// A spreadsheet drops the rows of a table beyond that.
func (s *Worksheet) Full() bool {
	const maxOldRows = 1 << 16
	last := len(s.rows)
	for last > 0 && s.rows[last-1].bytes == 0 {
		last--
	}
	return last == maxRows || last == maxOldRows
}

// Fault returns why the row with a number cannot be read, or nil.
func (s *Worksheet) Fault(row int) error {
	if row < 1 || row > len(s.rows) || s.rows[row-1].uncalculated == 0 {
		return nil
	}
	return fmt.Errorf("the formula in column %d has never been calculated: open the workbook in a spreadsheet, and save it", s.rows[row-1].uncalculated)
}

// WriteAsCSV writes the named sheet of an .xlsx workbook, or else its first
// visible one, with dates in ISO 8601. After an error, what was written is not the whole sheet.
func WriteAsCSV(ctx context.Context, w io.Writer, file *io.SectionReader, name string) (*Worksheet, error) {
	b, err := openBook(file)
	if err != nil {
		return nil, err
	}
	s, part, err := b.choose(name)
	if err != nil {
		return nil, err
	}
	values, err := b.readFormats()
	if err != nil {
		return nil, err
	}
	texts, err := b.readTexts(ctx)
	if err != nil {
		return nil, err
	}
	unpadded, err := vfs.ScratchFile()
	if err != nil {
		return nil, err
	}
	defer unpadded.Close()
	for again := true; again; again = values.settleMonths() {
		s.rows = nil
		rows := sheetWriter{Worksheet: s, values: values, texts: texts, pending: b.isPending(), here: extent{line: 1}}
		rows.out = bufio.NewWriterSize(unpadded, 1<<16)
		if err := errors.Join(unpadded.Truncate(0), streamPart(ctx, part, &rows), rows.out.Flush()); err != nil {
			return nil, err
		}
	}
	return s, s.pad(w, unpadded.Reader())
}

// pad copies the rows, and fills them to the width of the widest, as a spreadsheet does when it saves CSV.
func (s *Worksheet) pad(w io.Writer, unpadded io.Reader) error {
	width, used := 0, 0
	for _, e := range s.rows {
		width, used = max(width, e.cells), used+min(1, e.cells)
	}
	switch {
	case used == 0:
		return fmt.Errorf("the sheet %q is empty; --sheet names another", s.Name)
	case width*used > maxCSV:
		return fmt.Errorf("the sheet %q is too large, with %d rows of %d columns: clear any stray cells on its right", s.Name, used, width)
	}
	in, commas := bufio.NewReaderSize(unpadded, 1<<16), strings.Repeat(",", width)
	var row []byte
	for _, e := range s.rows {
		row = slices.Grow(row[:0], e.bytes)[:e.bytes]
		if _, err := io.ReadFull(in, row); err != nil {
			return err
		}
		if e.cells > 0 {
			row = append(row, commas[e.cells:]...)
		}
		if _, err := w.Write(append(row, '\n')); err != nil {
			return err
		}
	}
	return nil
}
