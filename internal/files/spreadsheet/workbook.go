package spreadsheet

import (
	"archive/zip"
	"bufio"
	"bytes"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/xuri/excelize/v2"
	"golang.org/x/sync/errgroup"

	"tidewater/internal/storage/vfs"
)

// Limits on a workbook. The library holds the file in memory, with its parts other than large worksheets.
const (
	maxPacked   = 256 << 20
	maxUnpacked = 2 << 30
	maxCSV      = 2 << 30
)

var errTooLarge = errors.New("the workbook is too large (over 256 MiB, or 2 GiB unpacked): save the sheet as CSV")

func damaged(cause error) error { return fmt.Errorf("the workbook is damaged or cut short: %w", cause) }

// Worksheet describes a sheet that was written as CSV.
type Worksheet struct {
	Name string
	// Others are the names of the workbook's other sheets.
	Others []string

	rows []extent
}

// extent is the place of a row in the CSV.
type extent struct {
	line  int // its first, from 1
	bytes int // without padding or the end of its last line
	cells int
}

// Row returns the number of the row that holds a line of the CSV. They differ after a cell with a line break.
func (s *Worksheet) Row(line int) int {
	after, _ := slices.BinarySearchFunc(s.rows, line+1, func(e extent, line int) int { return e.line - line })
	return after
}

// WriteAsCSV writes the named sheet of an .xlsx workbook, or else its first
// visible one, with dates in ISO 8601. After an error, what was written is not the whole sheet.
func WriteAsCSV(ctx context.Context, w io.Writer, file *io.SectionReader, name string) (*Worksheet, error) {
	parts, err := listParts(file)
	if err != nil {
		return nil, err
	}
	unpadded, err := vfs.ScratchFile()
	if err != nil {
		return nil, err
	}
	defer unpadded.Close()
	s := new(Worksheet)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return verify(ctx, parts) })
	group.Go(func() error { return s.read(ctx, unpadded, file, name) })
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return s, s.pad(w, unpadded)
}

// listParts refuses, without unpacking it, a zip file that is too large or no workbook.
func listParts(file *io.SectionReader) ([]*zip.File, error) {
	archive, err := zip.NewReader(file, file.Size())
	if err != nil {
		return nil, damaged(err)
	}
	if !slices.ContainsFunc(archive.File, func(part *zip.File) bool { return strings.HasSuffix(part.Name, "workbook.xml") }) {
		return nil, errors.New("this zip file is not an .xlsx workbook: unpack it, or save an .ods or .xlsb sheet as .xlsx or CSV")
	}
	var unpacked uint64
	for _, part := range archive.File {
		unpacked += min(part.UncompressedSize64, maxUnpacked+1)
	}
	if file.Size() > maxPacked || unpacked > maxUnpacked {
		return nil, errTooLarge
	}
	return archive.File, nil
}

// read chooses the sheet and writes its rows.
func (s *Worksheet) read(ctx context.Context, w io.Writer, file io.Reader, name string) error {
	// The library leaves its temporary files behind if it fails to open a workbook.
	dir, err := os.MkdirTemp("", "tidewater-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	book, err := excelize.OpenReader(file, excelize.Options{TmpDir: dir})
	if err != nil {
		return damaged(err)
	}
	defer book.Close()
	if err := s.choose(book, name); err != nil {
		return err
	}
	values, err := newValues(book)
	if err != nil {
		return damaged(err)
	}
	rows, err := book.Rows(s.Name)
	if err != nil {
		return damaged(err)
	}
	defer rows.Close()
	return s.writeRows(ctx, w, rows, values)
}

func (s *Worksheet) choose(book *excelize.File, name string) error {
	names := book.GetSheetList()
	at := slices.IndexFunc(names, func(sheet string) bool {
		visible, _ := book.GetSheetVisible(sheet) // a sheet with an invalid name cannot be read
		return strings.EqualFold(sheet, name) || name == "" && visible
	})
	switch {
	case at < 0 && name == "":
		return damaged(errors.New("it has no visible sheet"))
	case at < 0:
		return fmt.Errorf("--sheet: there is no sheet %q; the sheets are: %.1000s", name, strings.Join(names, ", "))
	}
	s.Name = names[at]
	s.Others = slices.Delete(names, at, at+1)
	return nil
}

// writeRows writes each row up to its last value, with nothing between rows.
func (s *Worksheet) writeRows(ctx context.Context, w io.Writer, rows *excelize.Rows, values values) error {
	var buffer bytes.Buffer
	out, encoder := bufio.NewWriterSize(w, 1<<16), csv.NewWriter(&buffer)
	for line, size := 1, 0; rows.Next() && ctx.Err() == nil; {
		cells, err := rows.Columns()
		if err != nil {
			return damaged(err)
		}
		for i, cell := range cells {
			cells[i] = values.text(cell)
		}
		buffer.Reset()
		_ = encoder.Write(cells) // a buffer takes every write
		encoder.Flush()
		text := buffer.Bytes()[:buffer.Len()-1]
		if size += len(text); size > maxCSV {
			return errTooLarge
		}
		_, _ = out.Write(text) // Flush has the error
		s.rows = append(s.rows, extent{line, len(text), len(cells)})
		line += 1 + bytes.Count(text, []byte("\n")) + bytes.Count(text, []byte("\r")) - bytes.Count(text, []byte("\r\n"))
	}
	if err := rows.Error(); err != nil {
		return damaged(err)
	}
	return errors.Join(ctx.Err(), out.Flush())
}

// pad copies the rows, and fills them to the width of the widest, as a spreadsheet does when it saves CSV.
func (s *Worksheet) pad(w io.Writer, unpadded io.ReadSeeker) error {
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
	if _, err := unpadded.Seek(0, io.SeekStart); err != nil {
		return err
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
