package shelf

import (
	"cmp"
	"slices"

	"tidewater/internal/model/suggest"
	"tidewater/internal/storage/shelf/layout"
)

// suggestSegments is how many of the largest segments are asked for words.
const suggestSegments = 8

// suggesting asks for words like some typed ones.
type suggesting struct {
	typed []suggest.Typed
	found suggest.Found
}

// AddSuggestions adds index.Suggest of some of a table's segments to what was found in others, as far as shelves answer.
func (c *Client) AddSuggestions(found suggest.Found, t *layout.Table, typed []suggest.Typed, p Patience) {
	segments := slices.Clone(t.Since(layout.None.Placement))
	slices.SortStableFunc(segments, func(a, b int) int { return cmp.Compare(t.Segments[b].Size, t.Segments[a].Size) })
	s := c.newScatter(t, p)
	defer s.close()
	_ = s.ask(&suggesting{typed, found}, costly, segments[:min(len(segments), suggestSegments)]) // one of 0.5.0 refuses
}

func (s *suggesting) request([]int) Request {
	return Request{Op: OpSuggest, Data: suggest.AppendTyped(nil, s.typed)}
}

func (s *suggesting) take(_ []int, payload []byte) error {
	found, err := suggest.ParseFound(payload, s.typed)
	if err == nil {
		s.found.Add(found)
	}
	return err
}
