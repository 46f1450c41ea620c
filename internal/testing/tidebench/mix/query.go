// Package mix draws the searches and writes of a benchmark from a corpus.
package mix

import (
	"cmp"
	"math"
	"strconv"
	"strings"

	"tidewater/internal/local/corpus"
)

// Limit is the page size of a Query that names none.
const Limit = 20

// Open ends of a Query's time.
const (
	Dawn = math.MinInt64
	Dusk = math.MaxInt64
)

// Order is a search's sortby.
type Order string

// The orders. A search by Relevance has at most MostRankedWords in Words and AnyOf, and only a first page.
const (
	Newest    Order = ""
	Oldest    Order = "+datetime"
	Relevance Order = "-relevance"

	MostRankedWords = 3
)

// Grouping is what a search counts by, as the members of its request.
type Grouping string

// The groupings.
const (
	ByYear       Grouping = `"aggregations":["total_count","datetime_frequency"],"datetime_frequency_interval":"year"`
	ByMonth      Grouping = `"aggregations":["total_count","datetime_frequency"]`
	ByArchive    Grouping = `"aggregations":["total_count","collection_frequency"]`
	ByInstrument Grouping = `"aggregations":["total_count","instrument_frequency"]`
)

// Place is where a record stands in an order by time.
type Place struct {
	Time        int64 // seconds since 1970
	Archive, ID string
}

// Query is one search. Every condition that is set must hold.
type Query struct {
	Kind           string
	Words          []corpus.Word
	Phrase         bool // Words are adjacent and in order
	AnyOf, NoneOf  []corpus.Word
	Prefix         string
	Area           corpus.Ring
	IsBox          bool  // Area is the Ring of a Box
	Within         bool  // the whole footprint must lie in Area
	From, To       int64 // seconds since 1970, ends included
	Instruments    uint32
	Keyword        corpus.Word
	IDs            []string
	Filter         *Filter
	Limit          int
	Count, Explain bool
	Order          Order
	GroupBy        Grouping // if set, so is Count, and the reply has no records
	MorePages      int      // that the reader goes on to, if there are so many
	Token          string   // of the link that led to this page; empty for a first page
	After          Place    // of the last record on the page before
}

// NextPage returns the search that follows a next link. Readers count only on their first page.
func (q Query) NextPage(token string, last Place) *Query {
	if q.Token == "" {
		q.Kind += "-next"
	}
	q.Token, q.After, q.MorePages, q.Count = token, last, q.MorePages-1, false
	return &q
}

// Path returns where the search is posted.
func (q *Query) Path() string {
	if q.GroupBy != "" {
		return "/aggregate"
	}
	return "/search"
}

// PageSize returns the most records that the query's page may have.
func (q *Query) PageSize() int { return cmp.Or(q.Limit, Limit) }

// Text returns the q parameter.
func (q *Query) Text() string {
	terms := spell(q.Words)
	if q.Phrase {
		terms = []string{`"` + strings.Join(terms, " ") + `"`}
	}
	if q.Prefix != "" {
		terms = append(terms, q.Prefix+"*")
	}
	if q.AnyOf != nil {
		terms = append(terms, "("+strings.Join(spell(q.AnyOf), " OR ")+")")
	}
	for _, word := range q.NoneOf {
		terms = append(terms, "NOT "+word.String())
	}
	return strings.Join(terms, " AND ")
}

func spell(words []corpus.Word) []string {
	terms := make([]string, len(words))
	for i, word := range words {
		terms[i] = word.String()
	}
	return terms
}

// AppendArea appends Area as a GeoJSON polygon.
func (q *Query) AppendArea(dst []byte) []byte {
	return corpus.Part{Kind: corpus.Patch, Points: q.Area}.AppendJSON(dst)
}

// AppendIDs appends IDs as a JSON array.
func (q *Query) AppendIDs(dst []byte) []byte {
	return append(dst, `["`+strings.Join(q.IDs, `","`)+`"]`...)
}

// AppendJSON appends the body of a POST to Path, with any further members, each led by a comma.
func (q *Query) AppendJSON(dst []byte, members string) []byte {
	dst = strconv.AppendInt(append(dst, `{"limit":`...), int64(q.PageSize()), 10)
	if text := q.Text(); text != "" {
		dst = strconv.AppendQuote(append(dst, `,"q":`...), text)
	}
	switch {
	case q.Area == nil:
	case q.Within:
		dst = q.AppendArea(append(dst, `,"within":`...))
	case q.IsBox:
		dst = q.Area[0].Append(append(dst, `,"bbox":[`...))
		dst = append(q.Area[2].Append(append(dst, ',')), ']')
	default:
		dst = q.AppendArea(append(dst, `,"intersects":`...))
	}
	if q.From != Dawn || q.To != Dusk {
		dst = appendEnd(append(dst, `,"datetime":"`...), q.From)
		if q.To != q.From {
			dst = appendEnd(append(dst, '/'), q.To)
		}
		dst = append(dst, '"')
	}
	if q.Instruments != 0 {
		dst = corpus.AppendInstruments(append(dst, `,"instruments":`...), q.Instruments)
	}
	if q.Keyword != 0 {
		dst = append(q.Keyword.Append(append(dst, `,"keywords":["`...)), `"]`...)
	}
	if q.IDs != nil {
		dst = q.AppendIDs(append(dst, `,"ids":`...))
	}
	if q.Filter != nil {
		dst = strconv.AppendQuote(append(dst, `,"filter-lang":"cql2-text","filter":`...), q.Filter.String())
	}
	if q.Order != Newest {
		dst = strconv.AppendQuote(append(dst, `,"sortby":`...), string(q.Order))
	}
	if q.GroupBy != "" {
		dst = append(append(dst, ','), q.GroupBy...)
	}
	if q.Token != "" {
		dst = strconv.AppendQuote(append(dst, `,"token":`...), q.Token)
	}
	if q.Count {
		dst = append(dst, `,"count":true`...)
	}
	if q.Explain {
		dst = append(dst, `,"explain":true`...)
	}
	return append(append(dst, members...), '}')
}

func appendEnd(dst []byte, t int64) []byte {
	if t == Dawn || t == Dusk {
		return append(dst, ".."...)
	}
	return corpus.AppendTime(dst, t)
}
