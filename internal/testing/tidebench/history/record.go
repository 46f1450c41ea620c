package history

import (
	"fmt"
	"hash/fnv"
	"slices"
	"strings"
	"time"
)

// Record is one version of a record. Its meaning is kept so plain that matching it needs no shared code.
type Record struct {
	ID         string
	Point      []float64 `json:",omitzero"` // longitude and latitude, or nil for no footprint
	Start, End int64     `json:",omitzero"` // seconds since 1970
	Title      string    `json:",omitzero"` // lower-case words; one of them is in no other version
	Instrument string    `json:",omitzero"`
	Visibility string    `json:",omitzero"`
	Embargo    int64     `json:",omitzero"` // seconds since 1970
}

// Digest identifies the content.
func (r *Record) Digest() uint64 {
	h := fnv.New64a()
	fmt.Fprintln(h, *r)
	return h.Sum64()
}

// The visibilities that hide a record.
const (
	Members = "members"
	Own     = "own"
)

// VisibleTo reports whether a call's reader may see a record of an archive at some time.
func (r *Record) VisibleTo(c *Call, archive int, at Time) bool {
	if r.Visibility == Own || Time(r.Embargo)*Second > at {
		return !c.Anonymous && c.Node == archive
	}
	return !c.Anonymous || r.Visibility != Members
}

// Query is the conditions of a search. A zero member is no condition.
type Query struct {
	Phrases  []string  `json:",omitzero"` // any of these words or phrases
	Prefix   string    `json:",omitzero"`
	Not      string    `json:",omitzero"`
	Box      []float64 `json:",omitzero"` // west, south, east, north
	Within   bool      `json:",omitzero"` // send Box as `within`, which is the same for a point
	From, To int64     `json:",omitzero"`
	Tag      string    `json:",omitzero"`
	Archives []int     `json:",omitzero"`
	IDs      []string  `json:",omitzero"`
}

// Match reports whether a record of an archive meets the conditions.
func (q *Query) Match(archive int, r *Record) bool {
	if b, p := q.Box, r.Point; b != nil && (p == nil || p[0] < b[0] || p[1] < b[1] || p[0] > b[2] || p[1] > b[3]) {
		return false
	}
	if q.From != 0 && r.End < q.From || q.To != 0 && r.Start > q.To || q.Tag != "" && q.Tag != r.Instrument ||
		q.Archives != nil && !slices.Contains(q.Archives, archive) || q.IDs != nil && !slices.Contains(q.IDs, r.ID) {
		return false
	}
	has := func(phrase string) bool { return strings.Contains(" "+r.Title+" ", " "+phrase+" ") }
	return (q.Phrases == nil || slices.ContainsFunc(q.Phrases, has)) && (q.Not == "" || !has(q.Not)) &&
		(q.Prefix == "" || strings.Contains(" "+r.Title, " "+q.Prefix))
}

// Coverage is the report in a search's reply, under the API's names.
type Coverage struct {
	Status                             string
	Ratio                              float64
	Members, Eligible, Asked, Answered int
	Outranked                          int       `json:",omitzero"`
	Missing                            []Missing `json:",omitempty"`
	AsOf                               time.Time `json:"as_of"`
	UnconfirmedSince                   time.Time `json:"unconfirmed_since,omitzero"`
	InDoubt                            bool      `json:"roster_in_doubt,omitzero"`
	EligibleArchives                   []string  `json:"eligible_archives,omitempty"`
	OutrankedArchives                  []string  `json:"outranked_archives,omitempty"`
}

// Missing is an eligible archive that did not answer.
type Missing struct{ Archive, Reason string }
