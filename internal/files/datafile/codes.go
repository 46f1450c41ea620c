package datafile

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"unicode"
)

// A column of codes, such as numbers of gauges, has cells that pass for numbers beside others that cannot be: 11162765 and 01304562, or
// 17 and 17A. All its cells are text, so that a filter or a search treats them alike. Any row may show that, so all are read.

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

// areCodes lets a few slips pass in a column of quantities, such as 5m. Among whole numbers, a leading zero is no slip.
func (e *codeSigns) areCodes() bool {
	return e.fractions == 0 && e.padded > 0 || e.padded+e.lettered > e.fractions && (e.padded+e.lettered)*10 > e.whole+e.fractions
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

// chooseCodes finds the columns of codes. The rest of the file is read only for those whose first rows have whole numbers, or nothing.
func (im *File) chooseCodes(ctx context.Context, s *sample) error {
	l, all := &im.layout, columnSigns{}
	for _, name := range s.names {
		if !slices.Contains([]string{l.id, l.times.start, l.times.end, l.position.lon.degrees, l.position.lat.degrees}, name) {
			all[name] = new(codeSigns)
		}
	}
	for _, it := range s.items {
		all.add(it.columns)
	}
	maps.DeleteFunc(all, func(name string, e *codeSigns) bool {
		return e.whole+e.padded+e.lettered == 0 && (!s.isTable || !s.isUnseen(name)) || e.fractions*10 > 9*len(s.items)
	})
	if l.signs = all; s.cut && len(all) > 0 {
		for name := range all {
			all[name] = new(codeSigns)
		}
		if err := im.addSigns(ctx, all); err != nil {
			return err
		}
	}
	l.codes = map[string]bool{}
	for name, e := range all {
		l.codes[name] = e.areCodes()
	}
	return nil
}

func (im *File) addSigns(ctx context.Context, all columnSigns) error {
	p := im.newPass()
	var it item
	for r := range p.rows(im.format) {
		if p.rowsRead%chunkRows == 0 && ctx.Err() != nil {
			break
		}
		if it.read(&r, im.format) == nil {
			all.add(it.columns)
		}
	}
	return cmp.Or(p.err, ctx.Err())
}

// WholeNumbers returns the columns of a table that have only whole numbers here, and so may be of codes in other parts of its source.
func (im *File) WholeNumbers() (names []string) {
	if _, isTable := im.format.(*table); !isTable {
		return nil
	}
	for name, e := range im.layout.signs {
		if e.whole > 0 && e.fractions == 0 && !im.layout.codes[name] {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// TakeAsCodes has one of those read as text.
func (im *File) TakeAsCodes(name string) { im.layout.codes[name] = true }

// checkCodes returns ErrUnlike if some rows of a table would make a column one of codes.
func (im *File) checkCodes(ctx context.Context) error {
	all := columnSigns{}
	for name, e := range im.layout.signs {
		all[name] = new(*e)
	}
	if err := im.addSigns(ctx, all); err != nil {
		return err
	}
	for name, e := range all {
		if e.areCodes() && !im.layout.codes[name] {
			return ErrUnlike
		}
	}
	return nil
}
