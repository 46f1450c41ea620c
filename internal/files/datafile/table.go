package datafile

import (
	"bufio"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"tidewater/internal/files/spreadsheet"
)

var (
	errOpenQuote  = errors.New("a quoted cell is never closed")
	errJoinedRows = errors.New("a quote joins lines that are each a whole row; remove or double the stray quotes")
	errMayBeRows  = errors.New("a quote joins lines that could each be a whole row; remove or double the quotes if they are stray, or give --multiline-cells")
	errStrayQuote = errors.New(`a quote inside a quoted cell is not doubled (""); --loose-quotes takes such quotes as text`)
)

// table is the format of a CSV file and its kin.
type table struct {
	delimiter   byte
	headerLine  int // its last line
	header      []string
	names       []string          // distinct and not empty
	units       map[string]string // by name
	unitRows    [][]string        // the rows under the header that give them
	unitsLine   int               // the last of them
	data        pattern           // of the first rows of data
	notes       notes
	strays      []Row // the lines above the header that could be records, as bad rows
	least, most int   // cells in a row; most is 0 while the header is sought
	looseQuotes bool
	// multilineCells lets a cell have lines that could each be a row of text.
	multilineCells bool
	// mayNotQuote is set for tabs and bars under a header with no quotes. Many programs write those with no quoting at all.
	mayNotQuote bool
	// isOurs is set for the header of an export, or of a table that the map page has saved.
	isOurs bool
	// quotesText is set if that header is still quoted as export writes it. A true or a false in quotes is then text.
	quotesText bool
}

func (t *table) String() string {
	text := fmt.Sprintf("a table separated by %q, with its header on line %d", t.delimiter, t.headerLine)
	if t.unitsLine > 0 {
		text += fmt.Sprintf(", and units down to line %d", t.unitsLine)
	}
	return text
}

func (t *table) fits(cells []string) bool {
	return t.most == 0 || len(cells) >= t.least && len(cells) <= t.most
}

func (t *table) rows(text *bufio.Reader) iter.Seq[Row] {
	return func(yield func(Row) bool) {
		s := tableScanner{table: t, text: text}
		for range t.headerLine {
			readLine(text)
		}
		for _, r := range t.strays {
			if !yield(r) {
				return
			}
		}
		var other []string // while rows lie under another header
		for line := t.headerLine + 1; s.line(0) != ""; {
			r, lines := s.next()
			r.Line, r.LastLine = line, line+lines-1
			if line, r.header = line+lines, other; r.err != nil {
				r.lines = slices.Clone(s.ahead[:lines])
			}
			s.ahead = s.ahead[lines:]
			switch {
			case r.err != nil:
			case t.isHeader(r.Cells):
				other = nil
				continue
			case filled(r.Cells) == 0 || t.isUnits(r.Cells):
				continue
			case t.isOtherHeader(r.Cells):
				r.err = fmt.Errorf("it is a header unlike that on line %d; import it and its rows as a file of their own, or give the whole table one header", t.headerLine)
				other, r.header = r.Cells, []string{} // it is no row, so no name fits its cells
			case other != nil:
				r.err = errors.New("it lies under a second header, which names other columns")
			case !t.fits(r.Cells):
				r.err = fmt.Errorf("the row has %d cells and the header has %d", len(r.Cells), len(t.header))
			}
			if !yield(r) {
				return
			}
		}
	}
}

// isHeader holds for a repeat of the header. Joining files leaves a byte order mark before it.
func (t *table) isHeader(cells []string) bool {
	return t.header != nil && t.least > 0 && len(cells) >= t.least && filled(cells[t.least:]) == 0 &&
		slices.EqualFunc(cells[:t.least], t.header[:t.least], func(cell, name string) bool {
			return strings.EqualFold(strings.TrimPrefix(cell, "\ufeff"), name)
		})
}

func (t *table) isUnits(cells []string) bool {
	return slices.ContainsFunc(t.unitRows, func(units []string) bool { return slices.Equal(cells, units) })
}

func filled(cells []string) (n int) {
	for _, cell := range cells {
		if cell != "" {
			n++
		}
	}
	return n
}

// tableScanner can look ahead by lines. encoding/csv cannot go back, so there
// an unclosed quote takes the following rows with it.
type tableScanner struct {
	*table
	text  *bufio.Reader
	ahead []string
}

func (s *tableScanner) line(i int) string {
	if i == len(s.ahead) {
		line := readLine(s.text)
		if line == "" {
			return ""
		}
		s.ahead = append(s.ahead, line)
	}
	return s.ahead[i]
}

// next returns the next row and its number of lines. Valid CSV is always taken
// as written. A broken row ends before the first line that starts a row.
func (s *tableScanner) next() (r Row, lines int) {
	c, lines := s.split(0, func(c *splitter, _ int) bool { return c.stray })
	if (lines > 1 || !s.valid(&c)) && s.isUnquoted() {
		return Row{Cells: s.splitUnquoted(s.line(0)), size: len(s.line(0))}, 1
	}
	if !s.valid(&c) {
		c, lines = s.split(0, func(_ *splitter, line int) bool { return s.startsRow(line) })
	}
	r = Row{Cells: c.cells, quotedTruths: c.quotedTruths, size: c.size}
	switch {
	case c.size > maxRow && lines == 1:
		r.Cells, r.err = nil, errTooLong
	case c.open:
		r.err = errOpenQuote
	case c.stray && !s.looseQuotes:
		r.err = errStrayQuote
	case lines > 1:
		r.err = s.checkJoin(lines)
	}
	return r, lines
}

// isUnquoted reports whether the quotes of the next line are text. That is so if
// they break its row, and without them both it and the line after are whole rows.
func (s *tableScanner) isUnquoted() bool {
	whole := func(line string) bool { return len(line) <= maxRow && s.fits(s.splitUnquoted(line)) }
	if !s.mayNotQuote || !whole(s.line(0)) {
		return false
	}
	if c, _ := s.split(0, func(*splitter, int) bool { return true }); s.looseQuotes && !c.open && s.fits(c.cells) {
		return false
	}
	next := 1
	for next < headerRows && s.line(next) != "" && strings.Trim(s.line(next), " \r\n") == "" {
		next++
	}
	return s.line(next) == "" || whole(s.line(next))
}

// checkJoin returns an error if the next lines may be valid CSV only by the chance of two stray quotes. Without
// those two, the first and the last line are then whole rows that resemble each other, or all are whole rows of only text.
func (s *tableScanner) checkJoin(lines int) error {
	if s.names == nil {
		return nil
	}
	opened, closed := splitter{delimiter: s.delimiter}, splitter{delimiter: s.delimiter}
	opened.feed(s.line(0))
	first := append(opened.cells, s.splitUnquoted(string(opened.quoted))...)
	if !s.fits(first) {
		return nil
	}
	closed.feed(strings.Replace(s.line(lines-1), `"`, "", 1))
	switch above, below := patternOf(first), patternOf(closed.cells); {
	case !s.valid(&closed):
	case above.resembles(below):
		return errJoinedRows
	case !s.multilineCells && len(first) > 1 && above.count(textCell) == above.filled() && below.count(textCell) == below.filled() &&
		!slices.ContainsFunc(s.ahead[1:lines-1], func(line string) bool { return !s.fits(s.splitUnquoted(line)) }):
		return errMayBeRows
	}
	return nil
}

func (t *table) splitUnquoted(line string) []string {
	cells := strings.Split(line, string(t.delimiter))
	for i := range cells {
		cells[i] = strings.TrimSpace(cells[i])
	}
	return cells
}

func (s *tableScanner) valid(c *splitter) bool { return !c.open && !c.stray && s.fits(c.cells) }

// split reads a row from the given line on, until it ends or stops before a line.
func (s *tableScanner) split(from int, stop func(c *splitter, line int) bool) (c splitter, lines int) {
	c = splitter{delimiter: s.delimiter, cells: make([]string, 0, s.most)}
	for at := from; ; {
		c.feed(s.line(at))
		if at++; !c.open || c.size > maxRow || s.line(at) == "" || stop(&c, at) {
			return c, at - from
		}
	}
}

// startsRow reports whether a valid row starts at a line, or the line has the cells of one.
func (s *tableScanner) startsRow(line int) bool {
	c, _ := s.split(line, func(*splitter, int) bool { return true })
	if !c.open {
		return s.fits(c.cells)
	}
	if s.fits(append(c.cells, "")) {
		return true
	}
	c, _ = s.split(line, func(c *splitter, _ int) bool { return c.stray })
	return s.valid(&c)
}

// splitter cuts lines into trimmed cells. It follows RFC 4180, but allows
// spaces around quotes and quotes in an unquoted cell.
type splitter struct {
	delimiter byte
	cells     []string
	size      int
	open      bool   // inside a quoted cell
	quoted    []byte // that cell so far
	stray     bool   // a lone quote inside a quoted cell was taken as text
	untrimmed bool   // quoted cells keep their spaces
	// quotedTruths is as in a row.
	quotedTruths []int
}

func (c *splitter) feed(line string) {
	c.size += len(line)
	for more := true; more; {
		if !c.open {
			if line, c.open = strings.CutPrefix(strings.TrimLeft(line, " "), `"`); !c.open {
				end := strings.IndexByte(line, c.delimiter)
				if more = end >= 0; !more {
					end = len(line)
				}
				c.cells, line = append(c.cells, strings.TrimSpace(line[:end])), line[min(end+1, len(line)):]
				continue
			}
		}
		line, more = c.feedQuoted(line)
	}
}

// feedQuoted reads up to and including the next quote.
func (c *splitter) feedQuoted(line string) (rest string, more bool) {
	text, rest, found := strings.Cut(line, `"`)
	after := strings.TrimLeft(rest, " \r\n")
	switch {
	case !found:
		c.quoted = append(c.quoted, line...)
		return "", false
	case after == "" || after[0] == c.delimiter:
		if len(c.quoted) > 0 {
			text, c.quoted = string(append(c.quoted, text...)), c.quoted[:0]
		}
		if !c.untrimmed {
			text = strings.TrimSpace(text)
		}
		if spreadsheet.IsTruth(text) {
			c.quotedTruths = append(c.quotedTruths, len(c.cells))
		}
		c.cells, c.open = append(c.cells, text), false
		return after[min(1, len(after)):], after != ""
	case rest[0] == '"':
		rest = rest[1:]
	default:
		c.stray = true
	}
	c.quoted = append(append(c.quoted, text...), '"')
	return rest, true
}
