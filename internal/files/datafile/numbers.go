package datafile

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"

	"tidewater/internal/files/dates"
)

// The values of Options.DecimalMark.
const markPoint, markComma = "point", "comma"

// groupedForm matches a whole number in groups, as in 1,250,000, 1 250 and India's 12,50,000.
var groupedForm = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`^-?[1-9](?:\d{0,2}(?:(?:,\d{3})+|(?:\.\d{3})+|(?:['’]\d{3})+|(?:[ \x{a0}\x{202f}\x{2009}]\d{3})+)|\d?(?:,\d\d)+,\d{3})$`)
})

// numberWith returns the JSON of a number that has a certain decimal mark, or "" if the text is none.
func numberWith(mark, text string) string {
	whole, fraction, hasMark := strings.Cut(strings.Replace(text, "−", "-", 1), mark)
	if last := len(whole) - len("000"); last > 0 && !allDigits(whole[last-1:]) && allDigits(whole[last:]) && groupedForm().MatchString(whole) {
		whole = strings.Join(strings.FieldsFunc(whole, func(r rune) bool { return r != '-' && (r < '0' || r > '9') }), "")
	}
	if strings.Contains(whole, ".") {
		return ""
	}
	if hasMark {
		whole += "." + fraction
	}
	if number := withPlainStart(whole); isPlainNumber(number) || isScientific(number) {
		return number
	}
	return ""
}

func mayBeNumber(text string) bool {
	return len(text) <= 2*maxDigits && !strings.ContainsFunc(text, func(r rune) bool {
		return (r < '0' || r > '9') && !strings.ContainsRune(".,+-−eE'’ \u00a0\u202f\u2009", r)
	})
}

// spellings counts the cells of a column, or of a table, by what they show of its decimal mark.
type spellings struct {
	whole    int // 980
	doubtful int // 1,250 or 1.250
	point    int // 3.5 or 1,250,000
	comma    int // 3,5 or 1.250.000
	noList   int // those of comma that are no pair of numbers either, such as 0,5
	grouped  int // those of comma that have a point, such as 1.250,5
	uneven   int // any but 101 and 101,102, which may be codes of three digits
	codes    int // 1,2,3 or 10.0.0.1
}

func (e *spellings) add(text string) {
	if !mayBeNumber(text) {
		return
	}
	for part := range strings.SplitSeq(text, ",") {
		if len(part) != 3 || part[0] == '0' {
			e.uneven++
			break
		}
	}
	if !strings.ContainsAny(text, ".,") {
		if isPlainNumber(text) {
			e.whole++
		}
		return
	}
	switch point, comma := numberWith(".", text), numberWith(",", text); {
	case point != "" && comma != "":
		e.doubtful++
	case point != "":
		e.point++
	case comma == "":
		e.codes++
	default:
		if strings.Contains(text, ".") {
			e.grouped++
		}
		if e.comma++; text[0] == '0' || text[0] == '-' || strings.Contains(text, ",0") || hasComma(text) && strings.Contains(text, ".") {
			e.noList++
		}
	}
}

func (e *spellings) areCodes() bool { return e.codes*10 > e.doubtful+e.point+e.comma }

// tableSpellings has those of each column.
type tableSpellings map[string]*spellings

func (t tableSpellings) add(columns fields) {
	for _, f := range columns {
		if t[f.name] == nil {
			t[f.name] = new(spellings)
		}
		t[f.name].add(f.text)
	}
}

// proofs sums what the columns of numbers prove.
func (t tableSpellings) proofs() (sum spellings) {
	for _, e := range t {
		if !e.areCodes() {
			sum.point, sum.comma, sum.noList = sum.point+e.point, sum.comma+e.comma, sum.noList+e.noList
		}
	}
	return sum
}

// numberLayout says how the cells of a table become numbers.
type numberLayout struct {
	flagged   string // the mark that a flag gives
	delimiter rune
	// asWritten is set for an exported table, whose other cells were stored as text.
	asWritten bool
	// pointMayGroup is set if anything in the first rows suggests that 1.250 is over a thousand.
	pointMayGroup bool
	commaInPlaces bool            // the coordinates have decimal commas
	pointInPlaces bool            // they have decimal points
	fractions     map[string]bool // the columns in which 1E5 is a number, since most of their cells have fractions
	table         spellings       // what the first rows prove in any column
	all           func() tableSpellings
}

func (im *File) chooseNumbers(s *sample, t *table) {
	l, head := &im.layout, tableSpellings{}
	for _, it := range s.items {
		head.add(it.columns)
	}
	n := numberLayout{flagged: im.options.DecimalMark, delimiter: rune(t.delimiter), asWritten: l.exported && t.delimiter == ',', fractions: map[string]bool{}}
	n.commaInPlaces = s.share(l.position.lat.degrees, hasComma) > s.share(l.position.lat.degrees, func(v string) bool { return strings.Contains(v, ".") })
	n.pointInPlaces = !n.commaInPlaces && s.share(l.position.lat.degrees, func(v string) bool { return strings.Contains(v, ".") }) > 0
	n.pointMayGroup = im.worksheet == nil && (t.delimiter == ';' || n.commaInPlaces || head.proofs().comma > 0 || n.flagged == markComma)
	for name, e := range head {
		n.fractions[name] = (e.point+e.doubtful+e.comma)*2 > len(s.values(name))
		if !n.fractions[name] && (e.comma == 1 || l.wordColumns[name]) { // a stray comma says nothing of other columns
			e.comma, e.noList = 0, 0
		}
	}
	n.table, n.all = head.proofs(), func() tableSpellings { return im.survey().numbers }
	l.numbers = n
	l.decimalComma = n.flagged == markComma || n.flagged == "" && (n.commaInPlaces || l.commaIsFree && head.proofs().comma > head.proofs().point)
}

// read returns a cell as a JSON number, or "" if it is text.
func (n *numberLayout) read(f field, amongWords bool) (string, error) {
	plain := withPlainStart(f.text)
	if !isPlainNumber(plain) && !isScientific(plain) && (!hasExponent(plain) || !n.fractions[f.name]) {
		plain = ""
	}
	if n.asWritten || n.all == nil || plain != "" && (!n.pointMayGroup || !strings.Contains(plain, ".")) || !mayBeNumber(f.text) {
		return plain, nil
	}
	point, comma := numberWith(".", f.text), numberWith(",", f.text)
	switch {
	case comma == "" && point == plain, n.flagged == markPoint:
		return point, nil
	case n.flagged == markComma:
		return comma, nil
	}
	own := cmp.Or(n.all()[f.name], new(spellings))
	switch mark := n.markOf(f.text, point != "", comma != "", own); {
	case own.areCodes(), point == comma && strings.Contains(f.text, " ") && own.whole+own.point+own.comma == 0: // 555 123 may be a telephone's
		return plain, nil
	case point == comma, mark == markPoint:
		return point, nil
	case mark == markComma:
		return comma, nil
	case amongWords:
		return plain, nil
	}
	return "", dates.Question(fmt.Sprintf("%s: is %q %s or %s? Give --decimal-mark comma for the first, or --decimal-mark point. "+
		"If it is a list, name the column in --keywords or --text", f.name, f.text, comma, cmp.Or(point, "text")))
}

// usualMark returns the decimal mark that the table suggests for a column, or "".
func (n *numberLayout) usualMark(own *spellings) string {
	switch table := n.table; {
	case n.commaInPlaces, table.comma > table.point && (n.delimiter == ';' || table.noList > 0 && n.delimiter != ','):
		return markComma
	case table.point > 0 && table.comma == 0, n.delimiter == ',' && (table.point > 0 || n.pointInPlaces || own.comma+table.noList == 0):
		return markPoint
	}
	return ""
}

// markOf returns the decimal mark of a cell, by the marks that it can have, then by its column, and then by its table. It returns "" if they leave doubt.
func (n *numberLayout) markOf(text string, mayPoint, mayComma bool, own *spellings) string {
	switch usual := n.usualMark(own); {
	case !mayComma:
		return markPoint
	case !mayPoint:
		return n.markOfPair(text, usual, own)
	case own.point > 0 && (own.comma == 0 || !hasComma(text) && own.point > own.comma):
		return markPoint
	case own.point > 0:
		return ""
	case !hasComma(text):
		return n.markOfThreeDecimals(usual, own)
	case own.comma > 0 && (n.delimiter != ',' || usual == markComma || own.grouped > 0):
		return markComma
	case own.comma > 0, usual == markPoint && own.uneven == 0:
		return ""
	default:
		return usual
	}
}

// markOfPair is markOf for a cell such as 1,2, which has a decimal comma or is no number.
func (n *numberLayout) markOfPair(text, usual string, own *spellings) string {
	switch {
	case own.grouped > 0 && (n.delimiter != ',' || own.noList > 0):
		return markComma
	case !hasComma(text): // 192.168.100.200
		return cmp.Or(usual, markPoint)
	case n.delimiter == ',':
		return usual
	case usual != markComma && (n.pointInPlaces || n.table.point > 0) && own.point == 0 && own.comma <= own.whole:
		return ""
	}
	return markComma
}

// markOfThreeDecimals is markOf for a cell such as 35.254. Only its own column can make that thousands.
func (n *numberLayout) markOfThreeDecimals(usual string, own *spellings) string {
	switch {
	case own.grouped > 0 && n.delimiter != ',', own.comma > 0 && n.commaInPlaces, own.comma > own.doubtful && usual == markComma:
		return markComma
	case own.comma > 0, usual == markComma && (!n.pointInPlaces || own.whole > 0), usual == "" && !n.pointInPlaces && n.delimiter == ';' && own.whole > 0:
		return ""
	}
	return markPoint
}

// numberIn returns a cell as a JSON number, or "" if it is text.
func (l *layout) numberIn(f field) (string, error) {
	if f.json != "" || f.name == l.id || l.codes[f.name] {
		return "", nil
	}
	isText := f.name == l.keywords || f.name == l.instruments || f.name == l.title || slices.Contains(l.text, f.name)
	return l.numbers.read(f, isText || l.wordColumns[f.name])
}
