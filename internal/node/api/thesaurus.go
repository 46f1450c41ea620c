package api

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"

	"github.com/zeebo/xxh3"

	"tidewater/internal/model/query"
	"tidewater/internal/model/thesaurus"
	"tidewater/internal/model/words"
)

// loadThesaurus returns nil if there is no path.
func loadThesaurus(path string) (*thesaurus.Thesaurus, error) {
	if path == "" {
		return nil, nil
	}
	f, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("the thesaurus: %w", err)
	}
	defer f.Close()
	file, err := io.ReadAll(io.LimitReader(f, thesaurus.MaxSize+1))
	if err != nil {
		return nil, fmt.Errorf("the thesaurus: %w", err)
	}
	t, err := thesaurus.Read(file)
	if err != nil {
		return nil, fmt.Errorf("the thesaurus %s: %w", path, err)
	}
	return t, nil
}

func (s *server) serveThesaurus(w http.ResponseWriter, r *http.Request) error {
	return s.sendDocument(w, r, "text/csv; charset=utf-8", s.thesaurus.CSV())
}

// reading reads how the words and tags of a search are meant. Its Expanded is nil unless synonyms are wanted.
func (p params) reading(t *thesaurus.Thesaurus) (r query.Reading, err error) {
	if r.Match = query.Match(p.first("match")); !r.Match.Valid() {
		return r, badRequest("match must be any or all")
	}
	if r.Stem, err = words.ParseLanguages(p["stem"]); err != nil {
		return r, badRequest("stem: %v", err)
	}
	synonyms, err := p.flag("synonyms")
	if synonyms {
		r.Thesaurus, r.Expanded = t, map[string][]string{}
	}
	return r, err
}

// synonymsHash is part of a cursor's basis, so that a node with another thesaurus does not go on with other matches. It is 0 if none were added.
func (s *search) synonymsHash() uint16 { return hashOfSynonyms(s.expanded) }

func hashOfSynonyms(expanded map[string][]string) uint16 {
	if len(expanded) == 0 {
		return 0
	}
	return uint16(xxh3.Hash(appendExpanded(nil, expanded))) | 1
}

// appendExpanded appends that member of a reply and a comma, if synonyms were wanted.
func (s *search) appendExpanded(b []byte) []byte { return appendExpanded(b, s.expanded) }

func appendExpanded(b []byte, expanded map[string][]string) []byte {
	if expanded == nil {
		return b
	}
	encoded, _ := json.Marshal(expanded) // strings cannot fail
	return append(append(append(b, `"expanded":`...), encoded...), ',')
}
