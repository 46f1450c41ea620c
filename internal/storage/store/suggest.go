package store

import (
	"tidewater/internal/model/suggest"
	"tidewater/internal/storage/index"
	"tidewater/internal/storage/shelf"
)

// Suggest returns the likeliest words of the records for each typed one. It is an estimate, and so does with what it has
// once patience ends, or if shelves fail.
func (v View) Suggest(typed []suggest.Typed, patience shelf.Patience) (suggest.Found, error) {
	if v.err != nil {
		return nil, v.err
	}
	found, err := index.Suggest(v.parts, typed, patience.Stop)
	if err == nil && v.snap.Shelved().Records > 0 {
		v.snap.shelves.AddSuggestions(found, v.snap.shelved, typed, patience)
	}
	return found, err
}
