package importer

import (
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/tidwall/gjson"

	"tidewater/internal/base/rawjson"
	"tidewater/internal/client"
	"tidewater/internal/files/datafile"
	"tidewater/internal/model/sources"
)

// The traits that are no columns. No column's key has a space.
const (
	hasPosition = "a position"
	hasID       = "an id"
)

// traits is the layout of some records. For each column, and for a position and an id, it counts those that have it.
type traits map[string]int

// add counts a record, and its nulls only if asked to. It leaves out what an import makes of other columns, which flags may change.
// If settled is not nil, it only matters which traits there are. That then gathers the keys that can add no more, to pass them over.
func (t traits) add(rec gjson.Result, prefix string, nulls bool, settled map[rawjson.Value]bool) {
	counts := func(trait string) bool { return settled == nil || t[trait] == 0 }
	if counts(hasPosition) && rec.Get("geometry").IsObject() {
		t[hasPosition]++
	}
	if counts(hasID) && !isDerived(rec.Get("id").String(), prefix) {
		if _, chosen := twinOf(rec, prefix); !chosen {
			t[hasID]++
		}
	}
	properties := rawjson.Value(rec.Raw).From("properties")
	for key, value := range properties.Members() {
		if settled[key] {
			continue
		}
		name := key.Text()
		trait := datafile.TraitOf(name)
		if !datafile.IsMade(name, value, properties) && (nulls || !value.IsNull()) && (len(t) < datafile.MaxTraits || t[trait] > 0) {
			t[trait]++
		}
		if settled != nil && len(settled) < datafile.MaxTraits && (t[trait] > 0 || datafile.IsAlwaysMade(name)) {
			settled[rawjson.Value(strings.Clone(string(key)))] = true
		}
	}
}

// otherLayout says how the file differs from the table that some records came from, or returns "". If it lacks a record, it must have all that nearly
// every one of them has, and share a record with the source or else not be mostly new columns. Otherwise it may drop a few columns, if it adds none and keeps the times.
func (p *plan) otherLayout(ctx context.Context, ids []string) (string, error) {
	lacks := len(p.lacking) > 0
	stored, named, examples := traits{}, traits{}, 0
	err := p.to.fetch(ctx, client.Selection{Source: p.load.Source, Whole: true}, ids, func(part []sources.Listed) {
		for _, held := range part {
			stored.add(gjson.ParseBytes(held.Record), p.IDPrefix, false, nil)
			named.add(gjson.ParseBytes(held.Record), p.IDPrefix, true, nil)
		}
		examples += len(part)
	})
	if err != nil || examples == 0 {
		return "", err
	}
	offered := maps.Clone(p.traits)
	if p.IsTable { // its columns may be blank
		for _, name := range p.Columns {
			offered[datafile.TraitOf(name)]++
		}
	}
	if p.HasPosition {
		offered[hasPosition]++
	}
	if p.IDColumn != "" || p.shared > 0 {
		offered[hasID]++
	}
	var lost, gained []string
	usual := 0
	for trait, n := range stored {
		if n*10 < examples*9 {
			continue
		}
		if trait != hasID {
			usual++
		}
		if offered[trait] == 0 {
			lost = append(lost, trait)
		}
	}
	for trait := range p.traits {
		if named[trait] == 0 {
			gained = append(gained, trait)
		}
	}
	if lost, gained, err = p.withoutRenamed(ctx, lost, gained); err != nil {
		return "", err
	}
	list := func(traits []string) string { return strings.Join(slices.Sorted(slices.Values(traits)), ", ") }
	switch {
	case !p.IsTable && usual > 2 && len(gained) == 0 && slices.Equal(lost, []string{hasPosition}): // every geometry was set to null
	case len(lost) > 0 && (lacks || len(gained) > 0 || len(lost)*2 > usual):
		return fmt.Sprintf("it lacks what the source's records have (%.200s)", list(lost)), nil
	case lacks && p.shared == 0 && len(gained)*2 > len(p.traits):
		return fmt.Sprintf("it has none of the source's records, and mostly other columns (%.200s)", list(gained)), nil
	case len(lost) > 0:
		if same, err := p.keepsTimes(ctx); err != nil || same {
			return "", err
		}
		return fmt.Sprintf("it lacks what the source's records have (%.200s), and gives most of them other times", list(lost)), nil
	}
	return "", nil
}

// comparedRows is how many rows are compared with their records.
const comparedRows = 200

// compare visits some rows, each with the record that has its id.
func (p *plan) compare(ctx context.Context, visit func(row, stored gjson.Result)) error {
	return p.to.fetch(ctx, client.Selection{Source: p.load.Source, Whole: true}, slices.Collect(maps.Keys(p.compared)), func(part []sources.Listed) {
		for _, held := range part {
			visit(p.compared[held.ID], gjson.ParseBytes(held.Record))
		}
	})
}

// keepsTimes reports whether at least half of the rows have the time of the record with their id.
func (p *plan) keepsTimes(ctx context.Context) (bool, error) {
	other := 0
	err := p.compare(ctx, func(row, stored gjson.Result) {
		if !sameTime(row, stored) {
			other++
		}
	})
	return other*2 <= len(p.compared), err
}

func sameTime(row, stored gjson.Result) bool {
	return !slices.ContainsFunc([]string{"properties.datetime", "properties.start_datetime"}, func(path string) bool { return row.Get(path).Str != stored.Get(path).Str })
}

// spelledTime matches what a column of dates, years or times of day may hold. An import keeps those beside the time that it has read.
var spelledTime = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`^(?:.{0,24}\d:\d\d.{0,20}|\d{1,4}[-/. ]\w{1,9}[-/. ]\d{1,4}|\w{3,9} \d\d?, \d{4}|(?:19|20)\d\d|[12]\d{7,13})$`)
})

// agrees reports whether a row has its record's time and position, and its value in each column that both have, but for other times.
func agrees(row, stored gjson.Result) bool {
	columns, properties := row.Get("properties").Map(), stored.Get("properties")
	for name, was := range properties.ForEach {
		if is, has := columns[name.Str]; has && is.String() != was.String() && !spelledTime().MatchString(was.String()) && !datafile.IsMade(name.Str, rawjson.Value(was.Raw), rawjson.Value(properties.Raw)) {
			return false
		}
	}
	return sameTime(row, stored) && row.Get("geometry.coordinates").Raw == stored.Get("geometry.coordinates").Raw
}

// withoutRenamed takes out each lost column whose values a gained one has, in nine of ten rows, and that one too.
// Columns of two tables may both be nearly all zeros, so most rows must otherwise agree with their records.
func (p *plan) withoutRenamed(ctx context.Context, lost, gained []string) (_, _ []string, _ error) {
	if len(lost) == 0 || len(gained) == 0 {
		return lost, gained, nil
	}
	filled, same := map[string]int{}, map[[2]string]int{}
	agreeing := 0
	err := p.compare(ctx, func(row, stored gjson.Result) {
		if agrees(row, stored) {
			agreeing++
		}
		holders := map[string][]string{}
		for name, value := range row.Get("properties").ForEach {
			if trait := datafile.TraitOf(name.Str); slices.Contains(gained, trait) {
				holders[value.String()] = append(holders[value.String()], trait)
			}
		}
		for name, value := range stored.Get("properties").ForEach {
			if trait := datafile.TraitOf(name.Str); value.String() != "" && slices.Contains(lost, trait) {
				filled[trait]++
				for _, holder := range holders[value.String()] {
					same[[2]string{trait, holder}]++
				}
			}
		}
	})
	if agreeing*2 <= len(p.compared) {
		return lost, gained, err
	}
	for pair, n := range same {
		if n*10 >= filled[pair[0]]*9 {
			inPair := func(trait string) bool { return slices.Contains(pair[:], trait) }
			lost, gained = slices.DeleteFunc(lost, inPair), slices.DeleteFunc(gained, inPair)
		}
	}
	return lost, gained, err
}
