package importer

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater/internal/client"
	"tidewater/internal/files/datafile"
	"tidewater/internal/files/idtable"
	"tidewater/internal/model/record"
	"tidewater/internal/model/sources"
)

// Rows change their source when their file is moved, merged or copied over another, or their archive is exported and imported.
// What hid them stays with the old source, and must pass to the new one before that takes a row which may be an edit of a hidden one.

// newRow is one that its source has no record of.
type newRow struct {
	span   record.Span
	stated sources.Access
}

// takeover is what other sources have of the new rows of a load.
type takeover struct {
	rows, known int
	// formers are those sources.
	formers map[string]bool
	// hidden counts the known rows by how their records are hidden, and setting is the strictest of their sources', which setBy has.
	// Neither has a field of which the load or the row says anything.
	hidden  map[sources.Access]int
	setting sources.Access
	setBy   string
}

// inheritSetting finds the sources that have some of the file's rows. If one is hidden, the load is refused until it says who may see
// its other new rows. If it is the first and has no others, it takes that setting for later ones.
func (p *plan) inheritSetting(ctx context.Context) (why, err error) {
	hasNoNewRow := p.rows != nil && len(p.renamed) == 0 && p.shared == p.rows.Summary.Records
	if err := p.learnOfHidden(ctx); err != nil || p.IsSavedCopy || !p.othersHide || hasNoNewRow {
		return nil, err
	}
	if err := p.compareIfPutOff(ctx); err != nil {
		return nil, err
	}
	t, err := p.findTakeover(ctx)
	if err != nil {
		return nil, err
	}
	p.formers = slices.Sorted(maps.Keys(t.formers))
	allHidden := t.hidden[sources.Access{}] == 0
	if p.isFirst && allHidden && t.known > 1 && t.setting == (sources.Access{}) { // an export has made it each record's own
		for hides := range t.hidden {
			t.setting, t.setBy = t.setting.Stricter(hides), p.formers[0]
		}
	}
	switch {
	case t.setting == (sources.Access{}):
	case t.known < t.rows:
		why = fmt.Errorf("some of its rows are hidden records of the source %.80q, and its other new rows could be public. "+
			"Say who may see them: %s", t.setBy, flagsFor(t.setting))
	case allHidden && p.isFirst:
		p.inherited = t.setting
	}
	return why, nil
}

// findTakeover looks up every new row, by the id that it would be stored under.
func (p *plan) findTakeover(ctx context.Context) (*takeover, error) {
	t := &takeover{formers: map[string]bool{}, hidden: map[sources.Access]int{}}
	rows, now := map[string]newRow{}, surelyPast()
	var spots spotSample
	var errFetch error
	var own idtable.Table // since plan.stored has ids of other sources too
	defer own.Close()
	if p.held > 0 {
		if err := p.to.List(ctx, p.own(), func(held sources.Listed) {
			_, err := own.Add(held.ID, 1, 0)
			errFetch = cmp.Or(errFetch, err)
		}); err != nil {
			return nil, err
		}
	}
	lookUp := func() {
		t.rows += len(rows)
		errFetch = p.to.fetch(ctx, client.Selection{Whole: true}, slices.Collect(maps.Keys(rows)), func(part []sources.Listed) {
			for _, held := range part {
				r, source := rows[held.ID], sources.Of(held.Record)
				sameTime := datafile.SpanOf(gjson.ParseBytes(held.Record)) == r.span
				if source == p.load.Source { // a part is not compared first
					t.rows--
				} else if source != "" && sameTime {
					t.add(held.Record, now, p.to.Access, r.stated)
				} else if source != "" && p.load.Replace {
					t.formers[source] = true
				}
			}
		})
		clear(rows)
	}
	c, err := p.read(ctx, func(_ *datafile.Row, f *datafile.Feature) {
		id := cmp.Or(p.renamed[f.ID], f.ID)
		if f.Err != nil || errFetch != nil || own.Has(id) {
			return
		}
		rec := f.Parsed()
		spots.add(rec)
		if rows[id] = (newRow{datafile.SpanOf(rec), sources.Stated([]byte(rec.Raw))}); len(rows) == idsPerSearch {
			lookUp()
		}
	})
	if err = cmp.Or(err, errFetch, c.Close()); err == nil {
		lookUp()
		err = errFetch
	}
	if err == nil && p.isFirst && len(t.formers) == 0 {
		err = spots.findSources(ctx, p.to, t.formers)
	}
	return t, err
}

// add takes the stored record of a row.
func (t *takeover) add(stored []byte, now record.Time, given, stated sources.Access) {
	source := sources.Of(stored)
	t.known, t.formers[source] = t.known+1, true
	t.hidden[unsaid(sources.Stated(stored).Hiding(now), given, stated)]++
	if setting := t.setting.Stricter(unsaid(sources.SettingOf(stored).Hiding(now), given, stated)); setting != t.setting {
		t.setting, t.setBy = setting, source
	}
}

// unsaid returns the fields of which neither an import nor a row says anything.
func unsaid(a, given, stated sources.Access) sources.Access {
	if given.Visibility+stated.Visibility != "" {
		a.Visibility = ""
	}
	if given.Embargo+stated.Embargo != "" {
		a.Embargo = ""
	}
	return a
}

func flagsFor(setting sources.Access) string {
	var flags []string
	if setting.Visibility != "" {
		flags = append(flags, fmt.Sprintf("--visibility %s (or public)", setting.Visibility))
	}
	if setting.Embargo != "" {
		flags = append(flags, fmt.Sprintf("--embargo-until %s (or %s)", setting.Embargo, sources.NoEmbargo))
	}
	return strings.Join(flags, " and ")
}
