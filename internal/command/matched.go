package command

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/snippet"
)

// In characters.
const titleWidth, matchWidth, matchLead = 70, 70, 20

func shownTitle(feature []byte) string {
	v := gjson.GetManyBytes(feature, "properties.title", "properties.description")
	return shorten(cmp.Or(v[0].Str, v[1].Str), titleWidth)
}

// whyMatched returns a record's snippet with its marks in brackets, or nothing if its shownTitle has all that is marked.
func whyMatched(feature []byte) string {
	var s snippet.Snippet
	if json.Unmarshal([]byte(gjson.GetBytes(feature, "properties."+snippet.Property).Raw), &s) != nil || len(s.Marks) == 0 {
		return ""
	}
	text, title := []rune(s.Text), strings.ToLower(shownTitle(feature))
	var b strings.Builder
	done, seen := max(s.Marks[0][0]-matchLead, 0), true
	for i, m := range s.Marks {
		if m[0] < done || m[1] < m[0] || m[1] > len(text) {
			return ""
		}
		if i == 0 && done > 0 {
			done += slices.Index(text[done:m[0]], ' ') + 1
		}
		if i == 0 && (done > 0 || s.MoreBefore) {
			b.WriteString("…")
		}
		marked := string(text[m[0]:m[1]])
		b.WriteString(string(text[done:m[0]]) + "[" + marked + "]")
		done, seen = m[1], seen && strings.Contains(title, strings.ToLower(marked))
	}
	if seen {
		return ""
	}
	return shorten(b.String()+string(text[done:]), matchWidth)
}

// lacksSnippets reports whether a search failed only because the node runs release 0.5.0.
func lacksSnippets(err error) bool {
	return err != nil && strings.Contains(err.Error(), `"highlight" is not a parameter`)
}
