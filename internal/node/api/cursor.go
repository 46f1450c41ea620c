package api

import "tidewater/internal/model/query"

// resume moves page to where a cursor left off. Synonyms is as search.synonymsHash gives it.
func resume(page query.Page, q *query.Query, text string, synonyms uint16) (query.Page, error) {
	cursor, ok := query.ParseCursor(text)
	if !ok {
		return page, badRequest("%s is not from a next link", cursorParam)
	}
	if cursor.Order != page.Order || cursor.Basis != page.By.Hash()^synonyms || (page.Order == query.Relevance && len(cursor.Weights.IDF) != len(q.ScoredWords())) {
		return page, badRequest("%s is from a search with another sortby, near or q, or from a node with another thesaurus", cursorParam)
	}
	page.Weights, page.After = cursor.Weights, &cursor.After
	return page, nil
}
