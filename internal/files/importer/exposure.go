package importer

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/tidwall/gjson"
	"github.com/zeebo/xxh3"

	"tidewater/internal/client"
	"tidewater/internal/model/property"
	"tidewater/internal/model/sources"
)

// A record keeps its own visibility and embargo under its id. An id that an import chose can change, with an edit of the row,
// a new column, or another way to make ids. The row would then be added as a public record, so such an import is refused.

// orphan is a record that the file lacks, and that is hidden by a value of its own.
type orphan struct {
	id, datetime string
	derived      bool
	own          property.Access
	values       map[uint64]bool
	// Of the new rows that are most like it, covered is one that says who may see it, and bare one that does not.
	covered, bare likeness
}

// likeness is how many of an orphan's values the row on some line has. The zero value stands for no row.
type likeness struct{ line, shared int }

// orphans finds them by their values, and by the spellings of their ids.
type orphans struct {
	all       []*orphan
	byValue   map[uint64][]*orphan
	bySum     map[uint64][]*orphan // of all their values
	byID      map[string][]*orphan
	isPart    bool // the file is only a part of its source
	prefix    string
	firstBare map[bareRow]int // a line
}

// bareRow is a kind of new row, by whether its id is derived and by what it leaves unsaid.
type bareRow struct{ derived, noVisibility, noEmbargo bool }

func (b bareRow) exposes(o *orphan) bool {
	return b.noVisibility && o.own.Visibility != property.Public || b.noEmbargo && o.own.Embargo != 0
}

// exposure says why a load might publish a hidden record under a new id, or returns nil.
func (p *plan) exposure(ctx context.Context) (why, err error) {
	if len(p.lacking) == 0 || p.shared >= p.rows.summary.Records {
		return nil, nil
	}
	found, err := p.findOrphans(ctx)
	if err != nil || len(found.all) == 0 {
		return nil, err
	}
	c, err := p.read(ctx, func(r *row, f *feature) {
		if f.err == nil && !p.stored.has(f.id) && p.renamed[f.id] == "" {
			found.compare(r.line, f)
		}
	})
	for _, o := range found.all {
		if line := found.exposedBy(o); line > 0 {
			why = fmt.Errorf("the row on line %d is new, and would publish the hidden record %.60q if it is that one under another id. "+
				"Say who may see each new row, in a column %s or %s, or else delete that record first", line, o.id, property.VisibilityName, property.EmbargoName)
			break
		}
	}
	return why, cmp.Or(err, c.ids.close())
}

func (p *plan) findOrphans(ctx context.Context) (*orphans, error) {
	now := surelyPast()
	found := &orphans{byValue: map[uint64][]*orphan{}, bySum: map[uint64][]*orphan{}, byID: map[string][]*orphan{}, isPart: p.load.isPart(), prefix: p.options.IDPrefix, firstBare: map[bareRow]int{}}
	hidden := client.Selection{Source: p.load.Source, Whole: true}
	hidden.Search.Filter = sources.MayHideItself
	if hides, err := p.to.hasAny(ctx, hidden); err != nil || !hides {
		return found, err
	}
	return found, p.to.fetch(ctx, hidden, p.lacking, func(part []sources.Listed) {
		for _, held := range part {
			if own := sources.Own(held.Record).Hiding(now).Parsed(); own != (property.Access{}) {
				found.add(&orphan{id: held.ID, derived: p.mayBeDerived(held.ID), own: own}, gjson.ParseBytes(held.Record))
			}
		}
	})
}

func (s *orphans) add(o *orphan, rec gjson.Result) {
	s.all, o.datetime = append(s.all, o), strings.Clone(rec.Get("properties.datetime").Str)
	o.values = valuesOf(rec)
	for value := range o.values {
		s.byValue[value] = append(s.byValue[value], o)
	}
	if sum := sumOf(o.values); len(s.bySum[sum]) < common {
		s.bySum[sum] = append(s.bySum[sum], o)
	}
	for _, spelling := range oldSpellings(strings.TrimPrefix(o.id, s.prefix)) {
		s.byID[spelling] = append(s.byID[spelling], o)
	}
}

// valuesOf returns hashes of what a record says. A value that an import copies to another property counts once.
func valuesOf(rec gjson.Result) map[uint64]bool {
	values := map[uint64]bool{xxh3.HashString(rec.Get("geometry.coordinates").Raw): true}
	for name, value := range rec.Get("properties").ForEach {
		if !strings.HasPrefix(name.Str, "tidewater:") {
			values[xxh3.HashString(value.String())] = true
		}
	}
	return values
}

func sumOf(values map[uint64]bool) (sum uint64) {
	for value := range values {
		sum += value
	}
	return sum
}

// A value that more orphans have than this tells none of them apart, and counts as one that all have.
const common = 200

// mayBe reports whether a row with an id of its own may be the orphan under another prefix or column of ids. Neighbours in
// a table often differ in just one value, so such a row must also have the end of the orphan's id.
func (o *orphan) mayBe(id string, rec gjson.Result, values map[uint64]bool) bool {
	lacked := o.lacked(id, values)
	return lacked == 0 || lacked == 1 && o.endsIn(id, rec)
}

// lacked counts, up to two, the orphan's values that a row does not have.
func (o *orphan) lacked(id string, values map[uint64]bool) (n int) {
	for value := range o.values {
		if !values[value] && value != xxh3.HashString(id) {
			if n++; n > 1 {
				break
			}
		}
	}
	return n
}

// isNamedBy reports whether a row's id may be the orphan's under another prefix, or from another of its columns.
func (o *orphan) isNamedBy(id string, rec gjson.Result) bool {
	return o.endsIn(id, rec) || o.values[xxh3.HashString(id)]
}

func (o *orphan) endsIn(id string, rec gjson.Result) bool {
	if strings.HasSuffix(o.id, id) {
		return true
	}
	for name, value := range rec.Get("properties").ForEach {
		text := value.String()
		if text == o.id || text != "" && strings.HasSuffix(o.id, text) && isOneOf(key(strings.TrimPrefix(name.Str, "source_")), idNames) {
			return true
		}
	}
	return false
}

// compare notes a new row at each orphan that it is like.
func (s *orphans) compare(line int, f *feature) {
	rec := f.parsed()
	stated := sources.Stated([]byte(rec.Raw))
	kind := bareRow{f.derived, stated.Visibility == "", stated.Embargo == ""}
	s.firstBare[kind] = cmp.Or(s.firstBare[kind], line)
	shared, withAll := map[*orphan]int{}, 0
	values, named := valuesOf(rec), map[*orphan]bool{}
	for _, o := range s.bySum[sumOf(values)] {
		named[o] = true
	}
	for value := range values {
		if len(s.byValue[value]) > common {
			withAll++
			continue
		}
		for _, o := range s.byValue[value] {
			if !o.derived && !f.derived {
				named[o] = true
			} else if !s.isPart || o.datetime == rec.Get("properties.datetime").Str {
				shared[o]++
			}
		}
	}
	if id := strings.TrimPrefix(f.id, s.prefix); !f.derived && s.isPart { // parts often number their rows alike, so it must say all that the orphan does
		for o := range named {
			if o.lacked(id, values) == 0 && o.isNamedBy(id, rec) {
				shared[o] = len(o.values)
			}
		}
	} else if !f.derived {
		for o := range named {
			if o.mayBe(id, rec, values) {
				shared[o] = max(shared[o], len(o.values)-1)
			}
		}
		for _, spelling := range newSpellings(id) {
			for _, o := range s.byID[spelling] {
				shared[o] = len(o.values)
			}
		}
	}
	for o, n := range shared {
		best := &o.covered
		if kind.exposes(o) {
			best = &o.bare
		}
		if n+withAll > best.shared {
			*best = likeness{line, n + withAll}
		}
	}
}

// exposedBy returns the line of a new row that may be an orphan and would be public, or 0. An edit can change every value, so
// in a whole file any such row may be, unless the row that is most like the orphan says who may see it. A part holds no
// edits of other parts, so there it takes a row that is nearly the same.
func (s *orphans) exposedBy(o *orphan) (line int) {
	switch {
	case o.covered.shared > o.bare.shared, s.isPart && o.bare.shared < len(o.values)-1:
		return 0
	case o.bare.line > 0:
		return o.bare.line
	}
	for kind, first := range s.firstBare {
		if (kind.derived || o.derived) && kind.exposes(o) && (line == 0 || first < line) {
			line = first
		}
	}
	return line
}
