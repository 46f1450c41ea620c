package importer

import (
	"bufio"
	"cmp"
	"fmt"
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
	var best *table
	var bestScore []int
	for _, delimiter := range []byte(delimiters) {
		var rows []row
		widths := map[int]int{}
		usual := 0
		for r := range (&table{delimiter: delimiter}).rows(bufio.NewReader(strings.NewReader(head))) {
			n := len(r.cells)
			if widths[n]++; n > 1 && widths[n] >= widths[usual] {
				usual = n
			}
			if rows = append(rows, r); len(rows) == headerRows {
				break
			}
		}
		for i, r := range rows {
			wide := 0
			if filled(r.cells) > max(1, usual/2) {
				wide = widths[usual]
			}
			if score := []int{o.knownNames(r.cells), wide}; slices.Compare(score, bestScore) > 0 {
				best, bestScore = newTable(delimiter, r, rows[i+1:], usual), score
			}
		}
	}
	if best == nil {
		best = newTable(',', row{}, nil, 0)
	}
	best.looseQuotes = o.LooseQuotes
	text, header := bufio.NewReader(strings.NewReader(head)), ""
	for range best.headerLine {
		best.notes, header = append(best.notes, header), readLine(text)
	}
	best.mayNotQuote = (best.delimiter == '\t' || best.delimiter == '|') && best.most > 1 && !strings.Contains(header, `"`)
	best.findUnits(head)
	return best
}

func newTable(delimiter byte, header row, below []row, usual int) *table {
	t := &table{delimiter: delimiter, headerLine: header.lastLine, header: header.cells}
	t.least, t.most = len(t.header), max(1, len(t.header))
	for t.least > 0 && t.header[t.least-1] == "" {
		t.least--
	}
	// Some programs end every row, but not the header, with a delimiter.
	padded := 0
	for _, r := range below {
		if usual > t.most && len(r.cells) == usual && filled(r.cells[t.most:]) == 0 {
			padded++
		}
	}
	if padded*2 > len(below) {
		t.most = usual
	}
	taken := map[string]bool{}
	for i := range t.most {
		name := ""
		if i < len(t.header) {
			name = strings.Join(strings.Fields(t.header[i]), " ")
		}
		name = cmp.Or(name, fmt.Sprint("column_", i+1))
		for taken[name] {
			name = fmt.Sprint(name, "_", i+1)
		}
		t.names, taken[name] = append(t.names, name), true
	}
	return t
}

// checkHeader refuses a table whose header is a row of data, which would be lost: it has a date above a column of dates.
func (t *table) checkHeader(s *sample) error {
	for i, cell := range t.header {
		if isDate(cell) && s.share(t.names[i], isDate) > 0.5 {
			return fmt.Errorf("the table seems to have no header, since line %d has the date %.60q; add a first line that names the columns", t.headerLine, cell)
		}
	}
	return nil
}
