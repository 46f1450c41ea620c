// Package oracle judges recorded answers by scanning the whole corpus and every write made since its loading.
// It matches the generator's own numbers, never text or JSON, and shares no code with the node.
package oracle

import (
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"tidewater/internal/local/corpus"
	"tidewater/internal/testing/tidebench/mix"
)

// Search is a query and what came back. Its moments are microseconds since 1970.
type Search struct {
	Query        *mix.Query
	Began, Ended int64
	Answer

	missing []bool               // by archive
	visit   func(*corpus.Record) // if not nil, it takes the sure matches in place of the tally
}

// Answer is a reply to a search.
type Answer struct {
	Items    []Item
	Last     bool  // it says that no page follows
	Count    int64 // -1 if it gave none
	AsOf     int64 // writes acknowledged before this must show
	Coverage Coverage
	Groups   map[string]int64 // of a count by group
	Weights  *Weights         // of a page by relevance. Release 0.5.0 and other engines give none
}

// Item is one record of a page.
type Item struct {
	Archive, ID string
	Feature     []byte // GeoJSON
}

// Verdict is the judgement of one Search.
type Verdict struct {
	Holders int   // archives that hold a match, missing ones included
	Wrong   error // nil for a right answer
	// Thinned says that a record whose load never ended belongs in the answer, which was free to lack it.
	Thinned bool
}

// Oracle knows what every archive held at every moment, as far as its clients can know.
type Oracle struct {
	corpus  *corpus.Corpus
	names   []string
	numbers map[string]int
	loaded  int64
	history history
	skipped float64               // the share of each archive's loaded records, from the first, that a scan leaves out
	only    func(corpus.Key) bool // which of the corpus's records were loaded; nil for all
	// unloaded says, by archive, that its load never ended. It may hold any of the corpus's records, or none.
	unloaded []bool
}

// New returns the oracle of a loaded corpus, given the name of each archive, the moment at which the load
// ended, and all changes since.
func New(c *corpus.Corpus, names []string, loaded int64, changes []Change) *Oracle {
	o := &Oracle{corpus: c, names: names, loaded: loaded, numbers: map[string]int{}, history: newHistory(len(names), changes), unloaded: make([]bool, len(names))}
	for number, name := range names {
		o.numbers[name] = number
	}
	return o
}

// Judge returns a verdict for each search.
func (o *Oracle) Judge(searches []Search) []Verdict {
	searches = o.prepare(searches)
	return o.verdicts(searches, o.scan(searches, o.everything))
}

// prepare returns a copy of the searches that knows which archives each missed.
func (o *Oracle) prepare(searches []Search) []Search {
	searches = slices.Clone(searches)
	for i := range searches {
		s := &searches[i]
		s.missing = make([]bool, len(o.names))
		for _, m := range s.Coverage.Missing {
			if number, ok := o.numbers[m.Archive]; ok {
				s.missing[number] = true
			}
		}
	}
	return searches
}

func (o *Oracle) verdicts(searches []Search, tallies []tally) []Verdict {
	verdicts := make([]Verdict, len(searches))
	for i, found := range tallies {
		verdicts[i] = Verdict{count(found.holders), o.judge(&searches[i], &found), o.thinned(&searches[i], &found)}
	}
	return verdicts
}

// Last returns an oracle that scans only the last share of each archive's loaded records, which are mostly its newest.
func (o *Oracle) Last(share float64) *Oracle {
	last := *o
	last.skipped = 1 - share
	return &last
}

// Only returns the oracle of an alliance into which only some of the corpus's records were loaded.
func (o *Oracle) Only(loaded func(corpus.Key) bool) *Oracle {
	only := *o
	only.only = loaded
	return &only
}

// Unloaded notes the archives whose load never ended.
func (o *Oracle) Unloaded(archives []int) {
	for _, archive := range archives {
		o.unloaded[archive] = true
	}
}

// thinned reports whether the first match that may never have been loaded would count, or could stand on the page.
func (o *Oracle) thinned(s *Search, found *tally) bool {
	if found.unloaded == nil {
		return false
	}
	page, _ := o.checkItems(s) // judge reports the error
	return s.Query.Count || s.Query.GroupBy != "" || s.Query.Order == mix.Relevance || len(page) < s.Query.PageSize() ||
		found.unloaded[0].compare(page[len(page)-1]) <= 0
}

// Matches calls visit, from many goroutines, with each record that matches a query once all changes are made.
func (o *Oracle) Matches(queries []*mix.Query, visit func(query int, r *corpus.Record)) {
	searches, nobody := make([]Search, len(queries)), make([]bool, len(o.names))
	for i, q := range queries {
		searches[i] = Search{Query: q, Began: Never - 1, Ended: Never - 1, Answer: Answer{AsOf: Never}, missing: nobody}
		searches[i].visit = func(r *corpus.Record) { visit(i, r) }
	}
	o.scan(searches, o.everything)
}

func count(flags []bool) (n int) {
	for _, set := range flags {
		if set {
			n++
		}
	}
	return n
}

func (o *Oracle) judge(s *Search, found *tally) error {
	if err := checkCoverage(s); err != nil || s.Coverage.Status == Refused {
		return err
	}
	page, err := o.checkItems(s)
	if err != nil {
		return err
	}
	if err := s.Weights.check(s.Query, page, found.contenders()); err != nil {
		return err
	}
	// An outranked archive is not missing, so any record of it that belongs on the page is found lacking here.
	for _, p := range found.contenders() {
		if !slices.Contains(page, p) && (len(page) < s.Query.PageSize() || slices.ContainsFunc(page, p.precedes)) {
			return fmt.Errorf("the page of %d lacks %v", len(page), p)
		}
	}
	switch {
	case s.Last && found.sure > int64(len(page)):
		return fmt.Errorf("there is no next page, yet %d records match", found.sure)
	case s.Query.Count && (s.Count < max(found.sure, int64(len(page))) || s.Count > found.sure+found.unsure):
		return fmt.Errorf("the count is %d, but %d records match and %d more may", s.Count, found.sure, found.unsure)
	case count(found.holders)-len(s.Coverage.Missing) > s.Coverage.Answered+s.Coverage.Outranked:
		return fmt.Errorf("%d archives hold a match, but %d were eligible", count(found.holders), s.Coverage.Eligible)
	}
	return errors.Join(found.groups.check(s.Groups), o.checkEligible(s, found.holders))
}

// checkEligible checks the list that comes with explain: it names each eligible archive, and so every holder.
func (o *Oracle) checkEligible(s *Search, holders []bool) error {
	if s.Coverage.EligibleArchives == nil {
		return nil
	}
	listed := make([]bool, len(o.names))
	for _, archive := range s.Coverage.EligibleArchives {
		if number, ok := o.numbers[archive]; ok {
			listed[number] = true
		}
	}
	if count(listed) != s.Coverage.Eligible {
		return fmt.Errorf("%d archives are eligible, but %d are listed", s.Coverage.Eligible, count(listed))
	}
	for number, name := range o.names {
		if !listed[number] && (holders[number] || s.missing[number]) {
			return fmt.Errorf("%s holds a match or is missing, but is not listed as eligible", name)
		}
	}
	return nil
}

// checkItems checks that every item may be on the page, and their order.
func (o *Oracle) checkItems(s *Search) (page []position, err error) {
	if len(s.Items) > s.Query.PageSize() {
		return nil, fmt.Errorf("the page has %d records", len(s.Items))
	}
	for _, item := range s.Items {
		p, err := o.checkItem(s, item)
		switch {
		case err != nil:
			return nil, fmt.Errorf("%s/%s %w", item.Archive, item.ID, err)
		case slices.ContainsFunc(page, func(o position) bool { return o.Archive == p.Archive && o.ID == p.ID }):
			return nil, fmt.Errorf("%v is on the page twice", p)
		case slices.ContainsFunc(page, p.precedes):
			return nil, fmt.Errorf("%v stands after %v", p, page[slices.IndexFunc(page, p.precedes)])
		}
		page = append(page, p)
	}
	return page, nil
}

func (o *Oracle) checkItem(s *Search, item Item) (position, error) {
	number, ok := o.numbers[item.Archive]
	if !ok || s.missing[number] {
		return position{}, errors.New("is of no archive that answered")
	}
	archive := &o.corpus.Members[number]
	index, ok := archive.Index(item.ID)
	if !ok {
		return position{}, errors.New("has an id that was never written")
	}
	var r corpus.Record
	changes := o.history.between(number, index, index+1)
	for version := range o.lives(corpus.Key{Archive: number, Index: index}, index < uint64(archive.Size), changes) {
		o.corpus.Fill(&r, version.Version)
		switch {
		case !sameFeature(o.corpus.AppendJSON(nil, &r), item.Feature):
			continue
		case version.gone < s.Began:
			return position{}, fmt.Errorf("was deleted or replaced %d µs before the search", s.Began-version.gone)
		case version.shows(s) == no:
			return position{}, errors.New("was written after the search")
		case matches(s.Query, archive, &r) == no:
			return position{}, errors.New("does not match")
		case wasPassed(s.Query, &r, item.Archive, archive):
			return position{}, errors.New("belongs on an earlier page")
		}
		return positionOf(s.Query, &r, item.Archive, item.ID), nil
	}
	return position{}, fmt.Errorf("is not as it was ever written: %s", item.Feature)
}

func sameFeature(written, returned []byte) bool {
	var a, b struct{ Type, ID, Geometry, Properties any }
	return json.Unmarshal(written, &a) == nil && json.Unmarshal(returned, &b) == nil && reflect.DeepEqual(a, b)
}
