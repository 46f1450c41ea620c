// Package snippet finds the passage of a record that shows why it matched.
package snippet

import (
	"cmp"
	"iter"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/tidwall/gjson"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/record"
)

// Property is the one under which a reply has a record's Snippet.
const Property = "tidewater:snippet"

// Snippet is a passage of a record, as it is written there. Marks are offsets in code points, with the end left out.
type Snippet struct {
	Property   string   `json:"property"`
	Text       string   `json:"text"`
	Marks      [][2]int `json:"marks"`
	MoreBefore bool     `json:"more_before,omitzero"`
	MoreAfter  bool     `json:"more_after,omitzero"`
	// TitleMarks are those of the title, whichever property the passage is from.
	TitleMarks [][2]int `json:"title_marks,omitzero"`
}

// Lengths in bytes.
const (
	passageSize = 240 // unless one phrase is longer
	leadSize    = 60  // before the first mark
	// A long text is read in windows that overlap. Those with no word of the search cost little, and for the others there is a budget.
	windowSize, overlap      = 1 << 10, 256
	recordBudget, pageBudget = 64 << 10, 1 << 20
)

// passage is a run of marks in a property's text.
type passage struct {
	property, text string
	marks          []mark
	phrases        int // how many different ones it has
}

// Of returns the first passage of a stored body with the most of the search's phrases, or with none the start of its text.
func (m *Marker) Of(body []byte) Snippet {
	var best passage
	var titleMarks [][2]int
	left := m.budget
	for property, text := range texts(gjson.Get(wire.Lent(body), "properties")) {
		if best.text == "" {
			best = passage{property: property, text: text}
		}
		for from, window := range windows(text) {
			isTitle := property == "title" && from == 0
			if (left <= 0 || best.phrases == len(m.phrases)) && !isTitle {
				break
			}
			if !m.mayMark(window) {
				continue
			}
			marks := m.find(window)
			if left -= len(window); isTitle {
				titleMarks = inCodePoints(text, 0, marks)
			}
			for i := range marks {
				marks[i].from, marks[i].to = marks[i].from+from, marks[i].to+from
			}
			if run, phrases := richest(marks); phrases > best.phrases {
				best = passage{property, text, run, phrases}
			}
		}
	}
	s := best.snippet()
	s.TitleMarks = titleMarks
	return s
}

// texts yields the strings that free text is matched with, each with the name of its property. The title is last, since it is seen anyway.
func texts(properties gjson.Result) iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		turns := map[string]int{}
		for _, name := range properties.Get(record.TextProperty).Array() {
			turns[name.Str] = 2
		}
		turns["description"], turns["keywords"], turns["title"] = 1, 3, 4
		var found [][2]gjson.Result
		for name, value := range properties.ForEach {
			if turns[name.Str] > 0 && !value.IsObject() {
				found = append(found, [2]gjson.Result{name, value})
			}
		}
		slices.SortStableFunc(found, func(a, b [2]gjson.Result) int { return cmp.Compare(turns[a[0].Str], turns[b[0].Str]) })
		for _, member := range found {
			for _, entry := range member[1].ForEach { // a lone string is its own entry
				if entry.Str != "" && !yield(member[0].Str, entry.Str) {
					return
				}
			}
		}
	}
}

// windows yields overlapping parts of a text, each with its offset.
func windows(text string) iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		for from := 0; ; {
			to := cutBefore(text, from+windowSize, from+windowSize-leadSize)
			if !yield(from, text[from:to]) || to == len(text) {
				return
			}
			from = cutBefore(text, to-overlap, to-overlap-leadSize)
		}
	}
}

// cutBefore returns the last offset from least to at where text has a space, or failing that, where a character begins.
func cutBefore(text string, at, least int) int {
	if at >= len(text) {
		return len(text)
	}
	if i := strings.LastIndexFunc(text[least:at+1], unicode.IsSpace); i >= 0 {
		return least + i
	}
	for at > least && !utf8.RuneStart(text[at]) {
		at--
	}
	return at
}

// richest returns the first run of marks that fits a passage and has the most different phrases.
func richest(marks []mark) (best []mark, phrases int) {
	var seen []int
	for i, first := range marks {
		end := i
		for seen = seen[:0]; end < len(marks) && (end == i || marks[end].to-first.from <= passageSize-leadSize); end++ {
			if !slices.Contains(seen, marks[end].phrase) {
				seen = append(seen, marks[end].phrase)
			}
		}
		if len(seen) > phrases {
			best, phrases = marks[i:], len(seen)
		}
	}
	return best, phrases
}

func (p passage) snippet() Snippet {
	from, marks := 0, p.marks
	if len(marks) > 0 && marks[0].from > leadSize && len(p.text) > passageSize {
		from = marks[0].from - leadSize
		if i := strings.IndexByte(p.text[from:marks[0].from], ' '); i >= 0 {
			from += i + 1
		}
		for from < marks[0].from && !utf8.RuneStart(p.text[from]) {
			from++
		}
	}
	to := cutBefore(p.text, from+passageSize, from+passageSize-leadSize/2)
	if n := slices.IndexFunc(marks, func(m mark) bool { return m.from >= min(from+passageSize, len(p.text)) }); n >= 0 {
		marks = marks[:n]
	}
	if len(marks) > 0 {
		to = max(to, marks[len(marks)-1].to)
	}
	return Snippet{Property: p.property, Text: p.text[from:to], Marks: inCodePoints(p.text, from, marks), MoreBefore: from > 0, MoreAfter: to < len(p.text)}
}

// inCodePoints counts from an offset of text.
func inCodePoints(text string, from int, marks []mark) [][2]int {
	pairs, n := make([][2]int, len(marks)), 0
	for i, m := range marks {
		start := n + utf8.RuneCountInString(text[from:m.from])
		n, from = start+utf8.RuneCountInString(text[m.from:m.to]), m.to
		pairs[i] = [2]int{start, n}
	}
	return pairs
}
