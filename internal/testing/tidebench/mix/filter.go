package mix

import (
	"fmt"
	"strings"

	"tidewater/internal/local/corpus"
)

// Filter is a condition on the readings, the instruments, the datetime or the footprint of a record.
type Filter struct {
	Op     string // as CQL2 text spells it, or one of the constants below
	Kids   []*Filter
	Name   string
	Values []int64 // as corpus.Readings has them
	Box    corpus.Ring
}

// Tests of kind, against its one value.
const (
	SameFolded = "folded" // equal, ignoring case
	SameEnd    = "end"    // the last three letters are equal
)

// HasInstrument tests for the instrument whose number is the one value.
const HasInstrument = "instrument"

// String returns f as CQL2 text.
func (f *Filter) String() string {
	var parts []string
	for _, kid := range f.Kids {
		parts = append(parts, "("+kid.String()+")")
	}
	for _, v := range f.Values {
		parts = append(parts, literal(f.Name, v))
	}
	switch f.Op {
	case "AND", "OR":
		return strings.Join(parts, " "+f.Op+" ")
	case "NOT":
		return "NOT " + parts[0]
	case "S_INTERSECTS":
		return fmt.Sprintf("S_INTERSECTS(geometry, BBOX(%s,%s))", f.Box[0].Append(nil), f.Box[2].Append(nil))
	case HasInstrument:
		return "instruments = '" + corpus.Instruments[f.Values[0]] + "'"
	case "IN":
		return f.Name + " IN (" + strings.Join(parts, ", ") + ")"
	case SameFolded:
		return "CASEI(kind) = CASEI(" + strings.ToUpper(parts[0]) + ")"
	case SameEnd:
		return "kind LIKE '%_" + parts[0][len(parts[0])-len("end'"):]
	}
	return f.Name + " " + f.Op + " " + strings.Join(parts, " AND ")
}

func literal(name string, v int64) string {
	switch name {
	case "mag":
		return fmt.Sprint(float64(v) / 10)
	case "kind":
		return "'" + strings.ReplaceAll(corpus.Kinds[v], "'", "''") + "'"
	case "checked", "datetime":
		return "TIMESTAMP('" + string(corpus.AppendTime(nil, v)) + "')"
	}
	return fmt.Sprint(v)
}

// where is a filter alone.
func (d *drawing) where() { d.q.Filter = d.filter(d.Below(3)) }

// whereHere is a filter, a bay, and in half the searches a common word.
func (d *drawing) whereHere() {
	if d.where(); d.Chance(0.5) {
		d.commonWord()
	}
	d.q.Area = d.corpus.Bays[d.record.Bay].Outline
}

func (d *drawing) filter(depth int) *Filter {
	if depth == 0 {
		return d.comparison()
	}
	f := &Filter{Op: []string{"AND", "AND", "OR", "NOT"}[d.Below(4)], Kids: []*Filter{d.filter(d.Below(depth))}}
	if f.Op != "NOT" {
		f.Kids = append(f.Kids, d.filter(depth-1))
	}
	return f
}

// comparison takes its values from records, so that some match only just.
func (d *drawing) comparison() *Filter {
	f := &Filter{Name: []string{"mag", "mag", "mag", "depth", "kind", "kind", "checked", "datetime"}[d.Below(8)]}
	if d.Chance(0.1) {
		return &Filter{Op: "S_INTERSECTS", Box: d.boxNear(d.corpus.Bays[d.find(&d.all, anyRecord).Bay].Centre, 0.3)}
	}
	ops := []string{"=", "<>", "<", "<=", ">", ">", ">=", "BETWEEN", "IN", "IS NULL"}
	if f.Name == "kind" {
		ops = []string{"=", "=", "<>", "IN", SameFolded, SameEnd, "IS NULL"}
	}
	f.Op = ops[d.Below(len(ops))]
	for range 1 + map[string]int{"BETWEEN": 1, "IN": 2, "IS NULL": -1}[f.Op] {
		v := f.Reading(d.find(&d.all, func(r *corpus.Record) bool { return f.Reading(r) != corpus.Absent }))
		if v == corpus.Absent {
			v = 0
		}
		f.Values = append(f.Values, v)
	}
	return f
}

// Reading returns the value of the property that f names, or corpus.Absent.
func (f *Filter) Reading(r *corpus.Record) int64 {
	switch {
	case f.Name == "datetime" && r.Start == r.End:
		return r.Start
	case f.Name == "datetime" || r.Readings == nil:
		return corpus.Absent
	case f.Name == "mag":
		return r.Readings.Mag
	case f.Name == "depth":
		return r.Readings.Depth
	case f.Name == "kind":
		return r.Readings.Kind
	}
	return r.Readings.Checked
}
