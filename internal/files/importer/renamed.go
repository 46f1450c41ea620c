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
	"tidewater/internal/model/record"
	"tidewater/internal/model/sources"
)

// A source gets another name when its file moves, or its archive is exported and imported. Its setting stays with the old name.

// sampledRow is what inheritSetting knows of one.
type sampledRow struct {
	id     string
	span   record.Span
	stated sources.Access
}

// inheritSetting is for the first load of a source. If it has the rows of another that was hidden, it is refused until it says who may see
// its new rows. If it has no others, it takes that setting for later ones. If most of its rows are one source's, that is its former name.
func (p *plan) inheritSetting(ctx context.Context) (why, err error) {
	given := p.to.Access
	if !p.isFirst || p.IsSavedCopy {
		return nil, nil
	}
	if hides, err := p.to.hasAny(ctx, client.Selection{All: true, Search: client.Search{Filter: sources.MayBeHidden}}); err != nil || !hides {
		return nil, err
	}
	if err := p.compareIfPutOff(ctx); err != nil {
		return nil, err
	}
	rows, err := p.sampleRows(ctx)
	if err != nil {
		return nil, err
	}
	var setting sources.Access
	var former string
	shares := map[string]int{}
	known, hidden, now := 0, map[sources.Access]int{}, surelyPast()
	err = p.to.fetch(ctx, client.Selection{Whole: true}, slices.Collect(maps.Keys(rows)), func(part []sources.Listed) {
		for _, held := range part {
			r := rows[held.ID]
			if sources.Of(held.Record) == "" || datafile.SpanOf(gjson.ParseBytes(held.Record)) != r.span {
				continue
			}
			known, former = known+1, sources.Of(held.Record)
			if shares[former]++; shares[former]*2 >= len(rows) {
				p.former = former
			}
			hidden[unsaid(sources.Stated(held.Record).Hiding(now), given, r.stated)]++
			setting = setting.Stricter(unsaid(sources.SettingOf(held.Record).Hiding(now), given, r.stated))
		}
	})
	allHidden := hidden[sources.Access{}] == 0
	if allHidden && known > 1 && setting == (sources.Access{}) { // an export has made it each record's own
		for hides := range hidden {
			setting = setting.Stricter(hides)
		}
	}
	switch {
	case err != nil || setting == (sources.Access{}):
	case known < len(rows):
		why = fmt.Errorf("some of its rows are hidden records of the source %.80q, and this source has no setting, so its new rows would be public. "+
			"Say who may see them: %s", former, flagsFor(setting))
	case allHidden:
		p.inherited = setting
	}
	return why, err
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

// sampleRows returns rows from all over the file, by the ids that they would be stored under.
func (p *plan) sampleRows(ctx context.Context) (map[string]sampledRow, error) {
	var sample []sampledRow
	seen, step := 0, 1
	c, err := p.read(ctx, func(_ *datafile.Row, f *datafile.Feature) {
		if seen++; f.Err != nil || seen%step != 0 {
			return
		}
		rec := f.Parsed()
		sample = append(sample, sampledRow{cmp.Or(p.renamed[f.ID], f.ID), datafile.SpanOf(rec), sources.Stated([]byte(rec.Raw))})
		if len(sample) == idsPerSearch {
			for i := range len(sample) / 2 {
				sample[i] = sample[2*i+1]
			}
			sample, step = sample[:len(sample)/2], 2*step
		}
	})
	rows := map[string]sampledRow{}
	for _, r := range sample {
		rows[r.id] = r
	}
	return rows, cmp.Or(err, c.Close())
}
