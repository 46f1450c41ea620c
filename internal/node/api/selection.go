package api

import (
	"encoding/json"
	"slices"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/model/schema"
	"tidewater/internal/model/words"
)

// selection is what a listing asks for.
type selection = schema.Selection[json.RawMessage]

func (s *server) selected(asked *selection) (*query.Query, error) {
	p := params{}
	if len(asked.Search) > 0 {
		search, err := parseObject(asked.Search)
		if err == nil {
			err = p.addBody(search)
		}
		if err == nil {
			err = p.refuseBlanks(search)
		}
		if err != nil {
			return nil, err
		}
	}
	another := func(archive string) bool { return archive != s.cfg.Archive && archive != everyArchive }
	archives, err := p.archives()
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(p["collections"], another) || slices.Contains(archives.Except, s.cfg.Archive) {
		return nil, badRequest("this node holds %s, and selects only that archive's records", s.cfg.Archive)
	}
	if slices.ContainsFunc(p["q"], words.HasReference) { // "boat &nbsp;" would select every boat, and what is listed may be deleted next
		return nil, badRequest("q: a reference such as &amp; counts as its character, so it cannot select the records that spell it out. " +
			"Write the character, or use a filter such as title LIKE '%%&amp;%%'")
	}
	q, _, err := p.query(s.thesaurus)
	if err != nil {
		return nil, err
	}
	if asked.Source != "" {
		q = query.All(q, query.AnyTag(record.SourceTerm(asked.Source)))
	}
	if !asked.All && q.Op == query.And && len(q.Kids) == 0 {
		return nil, badRequest("give a source or a condition, or else \"all\" (--all) to select the whole archive")
	}
	return q, nil
}

// refuseBlanks refuses a list of nothing but empty strings, or a blank place, as from a variable that is not set.
// A search takes those for no condition, but what is listed may be deleted next. p must have been read from search.
func (p params) refuseBlanks(search gjson.Result) error {
	for key, value := range search.ForEach {
		kind, _ := formOf(key.Str)
		hasEntries := value.Type == gjson.String || value.Get("0").Exists()
		if kind.addsUp() && hasEntries && len(p[key.Str]) == 0 || (kind == geometry || kind == numbers) && isBlank(value) {
			return badRequest("%s is blank; give it a value, or leave it out", key.Str)
		}
	}
	return nil
}
