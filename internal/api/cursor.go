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
//	base64url of | checksum u64 | version u8 | order u8 | 0 u16 | query.Weights | 1 u8 | rank varint | archive bytes | id bytes |
func encodeCursor(order query.Order, weights query.Weights, last query.Position) string {
	b := weights.Append(append(make([]byte, 8, 128), cursorVersion, byte(order), 0, 0))
	b = wire.AppendBytes(wire.AppendBytes(binary.AppendVarint(append(b, 1), last.Rank), last.Archive), last.ID)
	binary.LittleEndian.PutUint64(b, xxh3.Hash(b[8:]))
	return base64.RawURLEncoding.EncodeToString(b)
}

// resume moves page to where a cursor left off.
func resume(page query.Page, q *query.Query, cursor string) (query.Page, error) {
	b, err := base64.RawURLEncoding.DecodeString(cursor)
	r := wire.NewReader(b)
	checksum, version, order, _ := r.Uint64(), r.Byte(), query.Order(r.Byte()), r.Take(2)
	weights, _ := query.ReadWeights(&r), r.Byte()
	after := query.Position{Rank: r.Varint(), Archive: r.Text(), ID: r.Text()}
	if err != nil || r.Done() != nil || checksum != xxh3.Hash(b[8:]) || version != cursorVersion {
		return page, badRequest("%s is not from a next link", cursorParam)
	}
	if order != page.Order || (page.Order == query.Relevance && len(weights.IDF) != len(q.ScoredWords())) {
		return page, badRequest("%s is from a search with another sortby or q", cursorParam)
	}
	page.Weights, page.After = weights, &after
	return page, nil
}
