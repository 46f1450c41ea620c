package record

import (
	"bytes"
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/agnivade/levenshtein"
	"github.com/tidwall/gjson"
)

// isMark holds for the properties in which package sources keeps where a visibility or an embargo came from.
func isMark(name string) bool {
	return strings.HasPrefix(name, ownPrefix+"source_") || strings.HasPrefix(name, ownPrefix+"own_") || strings.HasPrefix(name, ownPrefix+"sender_")
}

// checkAccessNames refuses a wish to hide the record that would not be obeyed: one whose name is doubled, misplaced or nearly right.
func (p *parser) checkAccessNames() error {
	for outer := range p.Within(p.Root()) {
		if outer != p.properties {
			if err := checkOutside(p.Name(outer), string(p.Value(outer))); err != nil {
				return err
			}
			continue
		}
		var seen accessNames
		for m := range p.Within(outer) {
			if !p.hasExtras && p.isStrings(m) { // no core name is such a wish
				continue
			}
			if err := seen.check(p.Name(m), string(p.Value(m))); err != nil {
				return err
			}
		}
	}
	return nil
}

// CheckWishes refuses in a merge patch the names that Parse refuses in a record.
func CheckWishes(patch gjson.Result) (err error) {
	var seen accessNames
	for name, outer := range patch.ForEach {
		if name.Str != "properties" {
			err = cmp.Or(err, checkOutside(name.Str, outer.Raw))
			continue
		}
		for name, value := range outer.ForEach {
			err = cmp.Or(err, seen.check(name.Str, value.Raw))
		}
	}
	return err
}

func checkOutside(name, value string) error {
	if meant := WishIn(name, value); meant != "" {
		return fmt.Errorf("%.80q hides nothing outside the properties: put it there, as %s", name, meant)
	}
	return checkInside(name, value)
}

// accessNames are those of a record's properties so far that say who may see it.
type accessNames []string

func (seen *accessNames) check(name, value string) error {
	if meant := WishIn(name, value); meant != "" && meant != name {
		return fmt.Errorf("%.80q hides nothing: the name must be %s, and appear once. Rename it if it means something else", name, meant)
	}
	if name == VisibilityProperty || name == EmbargoProperty || isMark(name) {
		if slices.Contains(*seen, name) {
			return fmt.Errorf("member %q appears twice", name)
		}
		*seen = append(*seen, name)
	}
	return checkInside(name, value)
}

// checkInside refuses a wish to hide at any depth inside a member.
func checkInside(name, value string) error {
	if value[0] != '{' && value[0] != '[' {
		return nil
	}
	if !mayHoldWish(value) {
		return nil
	}
	for key, inner := range gjson.Parse(value).ForEach {
		if meant := cmp.Or(WishIn(key.Str, inner.Raw), WishIn(name+"."+key.Str, inner.Raw)); meant != "" {
			return fmt.Errorf("%.80q hides nothing inside another member: put it directly in the record's properties, as %s", key.Str, meant)
		}
		if err := checkInside(cmp.Or(key.Str, name), inner.Raw); err != nil {
			return err
		}
	}
	return nil
}

// mayHoldWish spares most links and assets the walk. It looks for the parts of names by their rarest letters.
func mayHoldWish(value string) bool {
	has := func(part string, rarest int) bool {
		for i := rarest; i < len(value); i++ {
			n := strings.IndexByte(value[i:], part[rarest])
			if i += n; n < 0 {
				break
			}
			if value[i-rarest] == part[0] && strings.HasPrefix(value[i-rarest:], part) {
				return true
			}
		}
		return false
	}
	return has("isib", 3) || has("mbargo", 1) || has("ISIB", 3) || has("MBARGO", 1) || has(ownPrefix, 4)
}

// WishIn returns the property by which a member with some JSON value seems meant to hide its record, or "".
// Surveys measure how far one sees in water, so a visibility whose name could be theirs counts only if its value speaks of readers.
func WishIn(name, value string) string {
	meant := AccessMeant(name)
	if meant == "" || value == "null" || value == `""` || value == `"public"` {
		return ""
	}
	switch {
	case meant == EmbargoProperty:
		return meant
	case !isCutName(name):
	case dateValue.MatchString(value):
		return EmbargoProperty
	case value != `"own"` && value != `"members"`: // it was another of our names
		return ""
	}
	name, value = strings.ToLower(name), strings.ToLower(value)
	words := strings.FieldsFunc(value, func(r rune) bool { return r < 'a' || r > 'z' })
	ofReaders := slices.ContainsFunc(words, func(word string) bool { return slices.Contains(readerWords, word) })
	isOurs := strings.Contains(name, ":") || strings.Contains(name, "tidewater")
	if ofReaders || isOurs && !strings.ContainsAny(value, "0123456789") {
		return meant
	}
	return ""
}

var (
	cutName   = regexp.MustCompile(`(?i)^tidewate(?:r[_:\d]|[_\d]\d)$`)
	dateValue = regexp.MustCompile(`^"\d{4}[-/]\d\d[-/]\d\d[T "]`)
)

// isCutName holds for what a shapefile leaves of any of our names, such as tidewater_ and tidewate_1.
func isCutName(name string) bool {
	return len(name) == len("tidewater_") && strings.EqualFold(name[:len("tide")], "tide") && cutName.MatchString(name)
}

var readerWords = strings.Fields("own owner member members alliance private hidden hide secret restricted internal confidential sensitive")

// AccessMeant returns VisibilityProperty or EmbargoProperty for a name that is that one but for case, punctuation, digits,
// a prefix, an ending or a slip of the keys. One that is cut too short to tell counts as the first. Otherwise it returns "".
func AccessMeant(name string) string {
	const ours, slips = "tidewater", 2
	if isCutName(name) {
		return VisibilityProperty
	}
	if len(name) < len(ours+"vis") || !hasTellingLetter(name) || name == TextProperty || name == SourceProperty {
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

// hasTellingLetter reports whether a text has a b or a w. Without one it spells neither "tidewater", "visib" nor "embargo".
func hasTellingLetter(text string) bool {
	for i := range len(text) {
		if small := text[i] | ('a' - 'A'); small == 'b' || small == 'w' {
			return true
		}
	}
	return false
}
