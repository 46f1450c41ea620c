package api

import (
	"encoding/json"
	"net/http"
	"reflect"
	"slices"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/model/schema"
	"tidewater/internal/model/words"
)

// selection is what a listing asks for.
type selection = schema.Selection[json.RawMessage]

// selected is this machine's reading of a selection.
type selected struct {
	query *query.Query
	// expanded is what the thesaurus added. It is nil unless synonyms were wanted.
	expanded map[string][]string
}

// readSelection reads it as a search at this machine would be read. What is listed may be deleted or published next, so
// it refuses what a search would pass over.
func (s *server) readSelection(asked *selection) (*selected, error) {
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
	q, expanded, err := p.query(s.thesaurus)
	if err != nil {
		return nil, err
	}
	if expanded != nil && s.thesaurus == nil {
		return nil, badRequest("synonyms: this machine has no thesaurus, so it would select by the typed words alone")
	}
	q.NeedOwnTokenizer()
	if asked.Source != "" {
		q = query.All(q, query.AnyTag(record.SourceTerm(asked.Source)))
	}
	if !asked.All && q.Op == query.And && len(q.Kids) == 0 {
		return nil, badRequest("give a source or a condition, or else \"all\" (--all) to select the whole archive")
	}
	return &selected{q, expanded}, nil
}

// refuseOtherReading fails unless the leader, whose reply that is, has widened the selection as this machine does.
func (read *selected) refuseOtherReading(reply []byte) error {
	var leaders struct{ Expanded map[string][]string }
	if read.expanded == nil || json.Unmarshal(reply, &leaders) == nil && reflect.DeepEqual(leaders.Expanded, read.expanded) {
		return nil
	}
	return problemf(http.StatusConflict, "synonyms: the archive's other machine leads, and has another thesaurus or an earlier release. "+
		"It would select other records than a search here shows. Give both the same thesaurus, or name the terms with OR")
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
