package datafile

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"tidewater/internal/files/spreadsheet"
)

// Columns are chosen by the first rows, up to either limit.
const (
	sampleRows  = 1000
	sampleBytes = 4 << 20
)

type sample struct {
	names      []string          // of columns, in the file's order
	units      map[string]string // from the rows of units under a table's header
	captions   map[string]string // what a workbook's number formats say
	items      []item            // the readable rows
	lines      []int             // where each starts
	later      []item            // from readLaterRows
	laterNames []string          // of properties that only those rows have
	isTable    bool
	cut        bool // the file has more rows
	notes      notes
	served     int // rows that are left out, since they are taken as they are
}

// readSample reads on past the limits while a property that a flag names is unseen.
func (im *File) readSample(ctx context.Context) (*sample, error) {
	s, p, size := new(sample), im.newPass(), 0
	t, isTable := im.format.(*table)
	if s.isTable = isTable; isTable {
		s.names, s.units, s.notes = t.names, t.units, t.notes
	} else if _, isDocument := im.format.(jsonDocuments); isDocument {
		s.notes = im.zoneNotes()
	}
	seen := map[string]bool{}
	for r := range p.rows(im.format) {
		full := len(s.items) == sampleRows || size > sampleBytes
		if s.cut = full; ctx.Err() != nil || full && (isTable || s.resolve(&im.options) == nil) {
			break
		}
		var it item
		if it.read(&r, im.format) != nil {
			continue
		}
		if im.takesAsItIs(&it) { // it needs no layout, so it has no say in that of the others
			if s.served++; s.served > sampleRows && len(s.items) == 0 {
				s.cut = true
				break
			}
			continue
		}
		if !full {
			s.items, s.lines, size = append(s.items, it), append(s.lines, r.Line), size+r.size
		}
		for _, f := range it.columns {
			if !isTable && !seen[f.name] && len(seen) < sampleRows {
				s.names, seen[f.name] = append(s.names, strings.Clone(f.name)), true
			}
		}
	}
	if p.err != nil {
		return nil, p.err
	}
	if isTable && im.worksheet != nil {
		s.readCaptions(im.worksheet, t.headerLine)
	}
	return s, ctx.Err()
}

// readCaptions notes what a workbook's number formats say of its columns, such as °W or EST. A row's own zone counts for more than an abbreviation.
func (s *sample) readCaptions(sheet *spreadsheet.Worksheet, headerLine int) {
	hasZones := s.first(func(name string) bool { return namesZones(name) && len(s.values(name)) > 0 }) != ""
	s.captions = map[string]string{}
	for i, name := range s.names {
		if caption := sheet.Caption(i, headerLine); !hasZones || !isZone(caption) || isCertainZone(caption) {
			s.captions[name] = caption
		}
	}
}

// resolve spells the columns that flags name as the file does.
func (s *sample) resolve(o *Options) error {
	for _, c := range o.columns() {
		if *c.name == "" || slices.Contains(s.names, *c.name) {
			continue
		}
		at := slices.IndexFunc(s.names, func(name string) bool { return strings.EqualFold(name, strings.TrimSpace(*c.name)) })
		switch {
		case at >= 0:
			*c.name = s.names[at]
		case *c.name == noColumn && (isOneOf(c.flag, "time-of-day end end-time-of-day keywords instruments") || c.flag == "id" && !s.hasMember("id")):
		case isOneOf(c.flag, "lon lat") && len(s.values(*c.name)) > 0: // a dotted name
		case c.flag == "id" && *c.name == "id" && s.hasMember("id"):
			*c.name = ""
		default:
			return fmt.Errorf("--%s: there is no column %q; %s", c.flag, *c.name, s.listNames())
		}
	}
	return nil
}

func (s *sample) listNames() string {
	return fmt.Sprintf("the columns are: %.1000s", strings.Join(s.names, ", "))
}

// header returns all that the file says about a column: its name and its unit.
func (s *sample) header(name string) string {
	if unit := join(" ", s.units[name], s.captions[name]); unit != "" {
		return name + " (" + strings.Trim(unit, "()[]") + ")"
	}
	return name
}

// isExported holds for a table that export wrote.
func (s *sample) isExported() bool { return s.isTable && isExportHeader(s.names) }

func (s *sample) hasMember(name string) bool {
	return slices.ContainsFunc(s.items, func(it item) bool { return it.members.get(name).text != "" })
}

func (s *sample) values(name string) (values []string) {
	for _, it := range s.items {
		if v := it.columns.value(name); v != "" {
			values = append(values, v)
		}
	}
	return values
}

// isUnseen holds for a column that is blank in the first rows of a longer file.
func (s *sample) isUnseen(name string) bool { return s.cut && len(s.values(name)) == 0 }

// share returns how many of a column's values pass the test, from 0 to 1.
func (s *sample) share(name string, test func(string) bool) float64 {
	values, passed := s.values(name), 0
	for _, v := range values {
		if test(v) {
			passed++
		}
	}
	return float64(passed) / float64(max(1, len(values)))
}

// find returns the column with the best of these keys that suits, or "".
func (s *sample) find(keys string, suits func(name string) bool) string {
	for wanted := range strings.FieldsSeq(keys) {
		for _, name := range s.names {
			if key(name) == wanted && (suits == nil || suits(name)) {
				return name
			}
		}
	}
	return ""
}

// first returns the first column that suits, or "".
func (s *sample) first(suits func(name string) bool) string {
	if at := slices.IndexFunc(s.names, suits); at >= 0 {
		return s.names[at]
	}
	return ""
}

func (s *sample) filter(suits func(name string) bool) []string {
	return slices.DeleteFunc(slices.Clone(s.names), func(name string) bool { return !suits(name) })
}
