package api

import (
	"encoding/base64"
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"tidewater/internal/query"
	"tidewater/internal/wire"
)

const cursorVersion = 1

// encodeCursor holds all that any node needs to go on after a position. The
// checksum catches a link that was cut or mistyped; a cursor grants nothing.
//
//	base64url of | checksum u64 | version u8 | query.Page |
func encodeCursor(order query.Order, weights query.Weights, last query.Position) string {
	b := query.Page{Order: order, Weights: weights, After: &last}.Append(append(make([]byte, 8, 128), cursorVersion))
	binary.LittleEndian.PutUint64(b, xxh3.Hash(b[8:]))
	return base64.RawURLEncoding.EncodeToString(b)
}

// resume moves page to where a cursor left off.
func resume(page query.Page, q *query.Query, cursor string) (query.Page, error) {
	b, err := base64.RawURLEncoding.DecodeString(cursor)
	r := wire.NewReader(b)
	checksum, version, held := r.Uint64(), r.Byte(), query.ReadPage(&r)
	if err != nil || r.Done() != nil || checksum != xxh3.Hash(b[8:]) || version != cursorVersion || held.After == nil {
		return page, badRequest("%s is not from a next link", cursorParam)
	}
	if held.Order != page.Order || (page.Order == query.Relevance && len(held.Weights.IDF) != len(q.ScoredWords())) {
		return page, badRequest("%s is from a search with another sortby or q", cursorParam)
	}
	page.Weights, page.After = held.Weights, held.After
	return page, nil
}
