package datafile

import (
	"bufio"
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
)

const (
	// headerRows is how far down the header may lie.
	headerRows = 200
	delimiters = ",;\t|"
)

// detectTable chooses the delimiter and the row that give the most known
// column names. Failing those, the first row that is as wide as most wins.
func detectTable(head string, o *Options) *table {
	best := newTable(',', Row{}, nil, 0)
	var bestScore []int
	var readings [][]Row
	for _, delimiter := range []byte(delimiters) {
		rows, usual := firstRows(head, delimiter)
		readings = append(readings, rows)
		if at, score := o.findHeader(rows, usual); slices.Compare(score, bestScore) > 0 {
			best, bestScore = newTable(delimiter, rows[at], rows[at+1:], usual), score
		}
	}
	best.looseQuotes, best.multilineCells = o.LooseQuotes, o.MultilineCells
	text, header := bufio.NewReader(strings.NewReader(head)), ""
	for range best.headerLine {
		best.notes, header = append(best.notes, header), readLine(text)
	}
	best.mayNotQuote = (best.delimiter == '\t' || best.delimiter == '|') && best.most > 1 && !strings.Contains(header, `"`)
	if best.isOurs {
		best.keepSpacesOfNames(head)
		best.quotesText = strings.HasPrefix(strings.TrimPrefix(header, "\ufeff"), `id,"collection",`)
	}
	best.findUnits(head)
	best.findStrays(readings)
	return best
}

// firstRows returns the rows among which the header is sought, and their usual number of cells.
func firstRows(head string, delimiter byte) (rows []Row, usual int) {
	widths := map[int]int{}
	for r := range (&table{delimiter: delimiter}).rows(bufio.NewReader(strings.NewReader(head))) {
		n := len(r.Cells)
		if widths[n]++; n > 1 && widths[n] >= widths[usual] {
			usual = n
		}
		if rows = append(rows, r); len(rows) == headerRows {
			break
		}
	}
	return rows, usual
}

// findHeader returns the row that is likeliest to be the header, and a score to compare with those of other delimiters.
func (o *Options) findHeader(rows []Row, usual int) (best int, bestScore []int) {
	if len(rows) > 0 && isExportHeader(rows[0].Cells) { // whatever its cells hold
		return 0, []int{math.MaxInt}
	}
	asWide := 0
	for _, r := range rows {
		if len(r.Cells) == usual && usual > 1 {
			asWide++
		}
	}
	for i, r := range rows {
		known, wide := o.knownNames(r.Cells, nil), 0
		if known > 0 && i+1 < len(rows) {
			below := usualPattern(rows[i+1:], len(r.Cells))
			if known = o.knownNames(r.Cells, below); i > 0 && isData(r.Cells, below) { // whatever words it has
				known = 0
			}
		}
		if filled(r.Cells) > max(1, usual/2) {
			wide = asWide
		}
		if score := []int{known, wide}; slices.Compare(score, bestScore) > 0 {
			best, bestScore = i, score
		}
	}
	// Of two versions of one header, each with rows under it, the first is the table's.
	for i := 0; i+1 < best; i++ {
		if cells := rows[i].Cells; isHeaderOfRecords(cells) && sharesNames(cells, rows[best].Cells) &&
			slices.ContainsFunc(rows[i+1:best], func(r Row) bool { return slices.ContainsFunc(r.Cells, startsAsNumber) }) {
			return i, bestScore
		}
	}
	return best, bestScore
}

// isData holds for a row that is like those below it. Years may be names of columns, so they show nothing.
func isData(cells []string, below pattern) bool {
	p := patternOf(cells)
	for i, cell := range cells {
		if len(cell) == len("2020") && allDigits(cell) {
			p[i] = blankCell
		}
	}
	return p.resembles(below)
}

func newTable(delimiter byte, header Row, below []Row, usual int) *table {
	t := &table{delimiter: delimiter, headerLine: header.LastLine, header: header.Cells, isOurs: isOurHeader(header.Cells)}
	t.least, t.most = len(t.header), max(1, len(t.header))
	for t.least > 0 && t.header[t.least-1] == "" {
		t.least--
	}
	// Some programs end every row, but not the header, with a delimiter.
	padded := 0
	for _, r := range below {
		if usual > t.most && len(r.Cells) == usual && filled(r.Cells[t.most:]) == 0 {
			padded++
		}
	}
	if padded*2 > len(below) {
		t.most = usual
	}
	t.nameColumns(t.header)
	return t
}

func (t *table) nameColumns(header []string) {
	taken := map[string]bool{}
	t.names = nil
	for i := range t.most {
		name := ""
		if i < len(header) && isOurHeader(header) {
			name = t.unguard(header[i])
		} else if i < len(header) {
			name = strings.Join(strings.Fields(t.unguard(header[i])), " ")
		}
		name = cmp.Or(name, fmt.Sprint("column_", i+1))
		for taken[name] {
			name = fmt.Sprint(name, "_", i+1)
		}
		t.names, taken[name] = append(t.names, name), true
	}
}

// checkHeader refuses a table whose header is a row of data, which would be lost. It has a date
// above a column of dates, or it is like the rows below and names nothing that is known.
func (t *table) checkHeader(s *sample, o *Options) error {
	noHeader := func(why string) error {
		return fmt.Errorf("the table seems to have no header, since line %d %s; add a first line that names the columns", t.headerLine, why)
	}
	isDated := func(cell string) bool { return kindOf(cell) == dateCell }
	for i, cell := range t.header {
		if isDated(cell) && s.share(t.names[i], isDated) > 0.5 {
			return noHeader(fmt.Sprintf("has the date %.60q", cell))
		}
	}
	if o.knownNames(t.header, t.data) == 0 && isData(t.header, t.data) {
		return noHeader("is like the rows below it")
	}
	return cmp.Or(t.checkAccessAround(), t.checkUpperRow(s, o))
}
