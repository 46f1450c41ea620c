package record

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/agnivade/levenshtein"

	"tidewater/internal/base/wire"
)

// isMark holds for the properties in which package sources keeps where a visibility or an embargo came from.
func isMark(name string) bool {
	return strings.HasPrefix(name, ownPrefix+"source_") || strings.HasPrefix(name, ownPrefix+"own_")
}

// checkAccessNames refuses a wish to hide the record that would not be obeyed: one whose name is doubled, misplaced or nearly right.
func (p *parser) checkAccessNames() error {
	text, inPlace := wire.Lent(p.text), 0
	for _, outer := range p.outer {
		name := unquoted(outer.key.in(text))
		if meant := AccessMeant(name); meant != "" && mayHide(meant, outer.value.in(text)) {
			return fmt.Errorf("%.80q hides nothing outside the properties: put it there, as %s", name, meant)
		}
		if name != "properties" {
			continue
		}
		var seen [2]bool
		for _, m := range p.inner[outer.from:outer.to] {
			name := unquoted(m.key.in(text))
			meant := AccessMeant(name)
			if meant != "" && meant != name && mayHide(meant, m.value.in(text)) {
				return fmt.Errorf("%.80q hides nothing: the name must be %s, and appear once. Rename it if it means something else", name, meant)
			}
			for i, exact := range [...]string{VisibilityProperty, EmbargoProperty} {
				if name != exact {
					continue
				}
				if seen[i] {
					return fmt.Errorf("member %q appears twice", name)
				}
				seen[i], inPlace = true, inPlace+1
			}
		}
	}
	if strings.Count(text, `"`+VisibilityProperty+`":`)+strings.Count(text, `"`+EmbargoProperty+`":`) > inPlace {
		return fmt.Errorf("%s and %s hide nothing inside another member: put them directly in the record's properties", VisibilityProperty, EmbargoProperty)
	}
	return nil
}

// mayHide reports whether a JSON value could be meant to hide a record. A visibility that is a number is a measurement.
func mayHide(property, value string) bool {
	return value != "null" && value != `""` && value != `"public"` && (property == EmbargoProperty || !strings.ContainsAny(value[:1], "-0123456789"))
}

// AccessMeant returns VisibilityProperty or EmbargoProperty for a name that is that one but for case, punctuation, digits,
// a prefix, an ending or a slip of the keys. Otherwise it returns "".
func AccessMeant(name string) string {
	const ours, slips = "tidewater", 2
	if len(name) < len(ours+"vis") {
		return ""
	}
	var room [64]byte
	letters := room[:0]
	for i := 0; i < len(name) && len(letters) < len(room); i++ {
		if lower := name[i] | ('a' - 'A'); 'a' <= lower && lower <= 'z' {
			letters = append(letters, lower)
		}
	}
	near := func(typed []byte, word string) bool {
		return max(len(typed)-len(word), len(word)-len(typed)) <= slips && levenshtein.ComputeDistance(string(typed), word) <= slips
	}
	_, rest, isOurs := bytes.Cut(letters, []byte(ours))
	for _, p := range [...]struct{ name, word, stem string }{{VisibilityProperty, "visibility", "visib"}, {EmbargoProperty, "embargountil", "embargo"}} {
		before, _, hasStem := bytes.Cut(letters, []byte(p.stem))
		cutShort := len(rest) >= len("vis") && bytes.HasPrefix([]byte(p.word), rest)
		if isOurs && (cutShort || bytes.HasPrefix(rest, []byte(p.stem)) || near(rest, p.word)) || hasStem && near(before, ours) {
			return p.name
		}
	}
	return ""
}
