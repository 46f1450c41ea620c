package datafile

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"io"
	"iter"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"tidewater/internal/files/spreadsheet"
	"tidewater/internal/model/record"
)

const (
	// headSize is how much of a file decides its format.
	headSize = 1 << 20
	// maxRow leaves room for the white space of an indented record.
	maxRow = 4 * record.MaxSize
)

// ErrEmpty refuses a file that has nothing but white space.
var ErrEmpty = errors.New("the file is empty")

var errTooLong = errors.New("the row is larger than 16 MiB")

// Row is one record as the file has it: cells of a table, or JSON text.
type Row struct {
	Line, LastLine int
	Ordinal        int // within a JSON list, from 1; otherwise 0
	Cells          []string
	quotedTruths   []int // the cells that are true or false, in quotes
	json           string
	size           int
	err            error
	// header is the second one that a bad row lies under, if any, and lines are those of a row whose quotes are at fault.
	header, lines []string
	// envelope is set if this is no record, but the end of a collection of them.
	envelope *envelope
}

// format splits a file's text into rows. A failure to read ends the rows, and
// is kept by the reader underneath.
type format interface {
	rows(text *bufio.Reader) iter.Seq[Row]
	String() string
}

// pass is one reading of the file from its start.
type pass struct {
	file      io.Reader
	bytes     int64 // of the file, so far
	err       error
	text      *bufio.Reader
	worksheet *spreadsheet.Worksheet
	skipped   map[int]bool // by line
	claims    claims
	rowsRead  int
	scanning  func(bytes int64) // or nil
}

func (im *File) newPass() *pass {
	p := &pass{file: bufio.NewReaderSize(im.text.reader(), int(min(chunkBytes, im.text.size))), worksheet: im.worksheet, skipped: im.superseded, scanning: im.Scanning()}
	text := transform.NewReader(p, unicode.BOMOverride(im.encoding.NewDecoder()))
	p.text = bufio.NewReaderSize(text, int(min(headSize, utf8.UTFMax*im.text.size)))
	return p
}

func (p *pass) Read(b []byte) (int, error) {
	n, err := p.file.Read(b)
	if p.bytes += int64(n); err != nil && err != io.EOF {
		p.err = err
	}
	if p.scanning != nil {
		p.scanning(p.bytes)
	}
	return n, err
}

// rows never yields a row that a failed read has cut short.
func (p *pass) rows(f format) iter.Seq[Row] {
	return func(yield func(Row) bool) {
		for r := range f.rows(p.text) {
			if p.rowsRead++; p.rowsRead == 1 && r.Ordinal == 0 {
				p.claims.only = r.json
			} else {
				p.claims.only = ""
			}
			if r.envelope != nil {
				p.claims.add(r.envelope)
				continue
			}
			if p.worksheet != nil { // its rows are known by their numbers
				r.Line, r.LastLine = p.worksheet.Row(r.Line), p.worksheet.Row(r.LastLine)
				r.err = cmp.Or(r.err, p.worksheet.Fault(r.Line))
			}
			if p.err != nil || !p.skipped[r.Line] && !yield(r) {
				return
			}
		}
	}
}

func (im *File) detectFormat() (format, error) {
	p := im.newPass()
	peeked, _ := p.text.Peek(headSize)
	head := strings.TrimLeft(string(peeked), jsonSpace)
	switch {
	case p.err != nil:
		return nil, p.err
	case head == "":
		return nil, ErrEmpty
	case strings.HasPrefix(head, "%PDF-"):
		return nil, errors.New("this is a PDF, which cannot be imported: save its table as CSV, or write a record that links to it")
	case strings.Contains(head[:min(len(head), 64)], "\x00"):
		return nil, errors.New("this is not a text file: unpack it; give --encoding utf-16le if it is UTF-16; or, if it is a .dbf or other GIS data, " + convertAdvice)
	case startsJSON(head):
		return detectJSON(head, im.options.AssumeWGS84), im.checkOuterCRS(head)
	}
	return detectTable(string(peeked), &im.options), nil
}

// readLine returns a line with its ending, which is LF, CRLF or CR, and "" at
// the end of the text. Of a longer line, it keeps a little over maxRow bytes.
func readLine(text *bufio.Reader) string {
	var line strings.Builder
	for {
		if _, err := text.Peek(1); err != nil {
			return line.String()
		}
		chunk, _ := text.Peek(min(text.Buffered(), 4096))
		end := bytes.IndexByte(chunk, '\n')
		if end >= 0 {
			chunk = chunk[:end+1]
		}
		if cr := bytes.IndexByte(chunk, '\r'); cr >= 0 && cr != end-1 {
			end, chunk = cr, chunk[:cr+1]
		}
		if line.Len() <= maxRow {
			line.Write(chunk)
		}
		endsInCR := chunk[len(chunk)-1] == '\r'
		_, _ = text.Discard(len(chunk)) // these bytes are buffered
		if endsInCR {
			if next, _ := text.Peek(1); string(next) == "\n" {
				continue
			}
		}
		if end >= 0 {
			return line.String()
		}
	}
}
