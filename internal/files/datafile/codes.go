package datafile

import (
	"cmp"
	"context"
	"io"
	"maps"
	"slices"
	"strings"
	"unicode"
)

// A column of codes, such as numbers of gauges, has cells that pass for numbers beside others that cannot be: 11162765 and 01304562, or
// 17 and 17A. All its cells are text, so that a filter or a search treats them alike. A leading zero shows that in any row of the file.

// codeSigns counts the cells of a column by what they show.
type codeSigns struct {
	whole     int // 17
	fractions int // 17.5 or -17
	padded    int // 017, or too many digits for a number
	lettered  int // 17A or 17-2
}

func (e *codeSigns) add(text string) {
	switch digits := allDigits(text); {
	case digits && isPlainNumber(text):
		e.whole++
	case digits:
		e.padded++
	case len(text) > 2*maxDigits || !hasDigit(text):
	case isPlainNumber(withPlainStart(text)) || isScientific(text) || mayBeNumber(text) && !strings.ContainsAny(text[1:], "-eE"):
		if e.fractions++; len(text) > 2 && text[0] == '0' && allDigits(text[1:2]) {
			e.fractions, e.lettered = e.fractions-1, e.lettered+1
		}
	case !isNotANumber(text) && !strings.ContainsFunc(text, func(r rune) bool {
		return !unicode.IsLetter(r) && !unicode.IsDigit(r) && !strings.ContainsRune("-_/.:", r)
	}):
		e.lettered++
	}
}

// hasPadded holds for whole numbers among which one has a leading zero.
func (e *codeSigns) hasPadded() bool { return e.fractions == 0 && e.padded > 0 }

// areCodes lets a few slips pass in a column of quantities, such as 5m. Among whole numbers, a leading zero is no slip.
func (e *codeSigns) areCodes() bool {
	return e.hasPadded() || e.padded+e.lettered > e.fractions && (e.padded+e.lettered)*10 > e.whole+e.fractions
}

// columnSigns has those of the columns that could be of codes.
type columnSigns map[string]*codeSigns

func (all columnSigns) add(columns fields) {
	for _, f := range columns {
		if e := all[f.name]; e != nil && (f.json == "" || f.json[0] == '"') {
			e.add(f.text)
		}
	}
}

// chooseCodes finds the columns of codes by the first rows. Those that have only whole numbers there, or nothing, stay in layout.wholes
// until a later row shows otherwise.
func (im *File) chooseCodes(ctx context.Context, s *sample) error {
	l := &im.layout
	l.codes, l.wholes = map[string]bool{}, columnSigns{}
	for _, name := range s.names {
		if !slices.Contains([]string{l.id, l.times.start, l.times.end, l.position.lon.degrees, l.position.lat.degrees}, name) {
			l.wholes[name] = new(codeSigns)
		}
	}
	for _, it := range s.items {
		l.wholes.add(it.columns)
	}
	maps.DeleteFunc(l.wholes, func(name string, e *codeSigns) bool {
		l.codes[name] = e.areCodes()
		return l.codes[name] || e.fractions > 0 || e.whole == 0 && (!s.isTable || !s.isUnseen(name))
	})
	if !s.cut {
		return nil
	}
	later, err := im.laterCodes(ctx)
	for _, name := range later {
		im.TakeAsCodes(name)
	}
	return err
}

// laterCodes returns those of layout.wholes in which any row has a leading zero.
func (im *File) laterCodes(ctx context.Context) (names []string, _ error) {
	if len(im.layout.wholes) == 0 {
		return nil, nil
	}
	if p := im.newPass(); !mayHavePadded(ctx, p.text) {
		return nil, cmp.Or(p.err, ctx.Err())
	}
	all, p := columnSigns{}, im.newPass()
	for name := range im.layout.wholes {
		all[name] = new(codeSigns)
	}
	for _, it := range p.items(ctx, im.format) {
		all.add(it.columns)
	}
	for name, e := range all {
		if e.hasPadded() {
			names = append(names, name)
		}
	}
	return names, p.err
}

// mayHavePadded reports whether a text has digits that stand alone, and begin with a zero or are too many for a number.
// It spares most files a further cutting into rows, which takes far longer.
func mayHavePadded(ctx context.Context, text io.Reader) bool {
	var digits int // so far, or -1 within a word, a date or a fraction
	var zero bool
	for block := make([]byte, chunkBytes); ctx.Err() == nil; {
		n, err := text.Read(block)
		for _, c := range block[:n] {
			switch {
			case '0' <= c && c <= '9':
				if digits == 0 {
					zero = c == '0'
				}
				if digits >= 0 {
					digits++
				}
			case c == '.' || c == ':' || c == '-' || c == '/' || 'a' <= c|' ' && c|' ' <= 'z':
				digits = -1
			case zero && digits > 1 || digits > maxDigits:
				return true
			default:
				digits = 0
			}
		}
		if err != nil {
			break
		}
	}
	return zero && digits > 1 || digits > maxDigits
}

// WholeNumbers returns the columns of a table that have only whole numbers here, and so may be of codes in other parts of its source.
func (im *File) WholeNumbers() []string {
	if _, isTable := im.format.(*table); !isTable {
		return nil
	}
	return slices.Sorted(maps.Keys(im.layout.wholes))
}

// TakeAsCodes has one of those read as text.
func (im *File) TakeAsCodes(name string) {
	im.layout.codes[name] = true
	delete(im.layout.wholes, name)
}
