// Package suggest says which words may complete or correct a typed one, and in which order.
package suggest

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"strings"
	"unicode/utf8"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/words"
)

// Limits on one request.
const (
	MaxWords   = 8  // that are looked up
	MaxLetters = 32 // of a word, typed or suggested
	// Most is how many words an archive gives for each.
	Most = 10
)

// Typed is one folded word of a text.
type Typed struct {
	Word string
	// Unfinished says that more of it may be typed yet.
	Unfinished bool
}

func isWord(text string) bool {
	return utf8.ValidString(text) && utf8.RuneCountInString(text) <= MaxLetters && slices.Equal(words.Split(text), []string{text})
}

// Candidate is a word that some records have.
type Candidate struct {
	Word    string
	Cost    int // as a Matcher gives it
	Records int64
}

// costPerFold is the cost that is outweighed by being e times as common.
const costPerFold = 1.5

// Compare puts the likelier first.
func Compare(a, b Candidate) int {
	score := func(c Candidate) float64 { return float64(c.Cost) - costPerFold*math.Log(float64(c.Records)) }
	return cmp.Or(cmp.Compare(score(a), score(b)), strings.Compare(a.Word, b.Word))
}

// IsConvincing holds if a word is unlikely to be beaten by a rare one: it starts as was typed, or takes one slip and is common.
func (c Candidate) IsConvincing() bool {
	const common = 200
	return c.Cost == 0 || c.Cost == unfinished || c.Cost <= oneSlip && c.Records >= common
}

// Tally is the candidates for one typed word, by their text.
type Tally map[string]Candidate

// Add counts some more records.
func (t Tally) Add(c Candidate) {
	c.Records += t[c.Word].Records
	t[c.Word] = c
}

// Ranked returns all the candidates, the likeliest first.
func (t Tally) Ranked() []Candidate { return slices.SortedFunc(maps.Values(t), Compare) }

// Found has a Tally for each typed word of a request.
type Found []Tally

// NewFound returns an empty one.
func NewFound(typed []Typed) Found {
	f := make(Found, len(typed))
	for i := range f {
		f[i] = Tally{}
	}
	return f
}

// Add adds what was found elsewhere for the same request, if anything was.
func (f Found) Add(other Found) {
	for i, tally := range other {
		for _, c := range tally {
			f[i].Add(c)
		}
	}
}

// The fields of a request, and of its reply.
const (
	tagWord       = 1*wire.Field | wire.Blob | wire.Required // one for each
	tagUnfinished = 2*wire.Field | wire.Number               // follows its word

	tagList = 1*wire.Field | wire.Blob | wire.Required // one for each typed word: | length, word | records uvarint | ...
)

// AppendTyped appends a request.
func AppendTyped(dst []byte, typed []Typed) []byte {
	for _, t := range typed {
		dst = wire.AppendFlag(wire.AppendBlob(dst, tagWord, t.Word), tagUnfinished, t.Unfinished)
	}
	return dst
}

// ParseTyped reads what AppendTyped wrote.
func ParseTyped(data []byte) (typed []Typed, _ error) {
	f := wire.NewFields(data)
	for f.Next() {
		switch {
		case f.Tag == tagWord:
			if typed = append(typed, Typed{Word: string(f.Blob())}); len(typed) > MaxWords || len(f.Blob()) == 0 || utf8.RuneCount(f.Blob()) > MaxLetters {
				f.Fail()
			}
		case f.Tag == tagUnfinished && typed != nil:
			typed[len(typed)-1].Unfinished = f.Flag()
		default:
			f.Unknown()
		}
	}
	return typed, f.Err()
}

// Append appends a reply with the likeliest words.
func (f Found) Append(dst []byte) []byte {
	for _, tally := range f {
		dst = wire.AppendNested(dst, tagList, func(b []byte) []byte {
			for _, c := range tally.Ranked()[:min(len(tally), Most)] {
				b = binary.AppendUvarint(wire.AppendBytes(b, []byte(c.Word)), uint64(c.Records))
			}
			return b
		})
	}
	return dst
}

// ParseFound reads a reply. It passes over any text that is no word like the typed one, as another release may match in another way.
func ParseFound(data []byte, typed []Typed) (found Found, _ error) {
	const mostRecords = 1 << 42 // which no sum overflows
	f := wire.NewFields(data)
	for f.Next() {
		if f.Tag != tagList {
			f.Unknown()
			continue
		} else if len(found) == len(typed) {
			return nil, wire.ErrMalformed
		}
		m, tally, in := NewMatcher(typed[len(found)]), Tally{}, wire.NewReader(f.Blob())
		for n := 0; n < Most && in.Len() > 0; n++ {
			word, records := in.Text(), int64(in.Int(mostRecords))
			if cost, ok := m.Cost(word); ok && records > 0 && isWord(word) {
				tally[word] = Candidate{word, cost, records}
			}
		}
		f.Check(in.Done())
		found = append(found, tally)
	}
	if f.Err() == nil && len(found) < len(typed) {
		f.Fail()
	}
	return found, f.Err()
}
