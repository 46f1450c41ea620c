package ask

import (
	"tidewater/internal/base/wire"
	"tidewater/internal/model/bucket"
)

// tagTable follows the count in the reply to a Search with groupings, once for each. Such a reply has no hits.
const tagTable = 6*wire.Field | wire.Blob | wire.Required

// AppendTable appends the next table of a reply.
func AppendTable(dst []byte, t bucket.Table) []byte {
	return wire.AppendNested(dst, tagTable, t.Append)
}

// ParseCounts decodes the reply to a Search that wants a count and no hits, and checks that its tables agree with that count.
// Seq is the write after which the archive was read, or zero if the reply does not say.
func ParseCounts(payload []byte, groupings []bucket.Grouping) (count int64, seq uint64, tables []bucket.Table, err error) {
	f := wire.NewFields(payload)
	for f.Next() {
		switch {
		case f.Tag == tagMore:
		case f.Tag == tagSeq:
			seq = f.Uint()
		case f.Tag == tagCount && tables == nil:
			count = int64(f.Bounded(maxCount))
		case f.Tag == tagTable && len(tables) < len(groupings):
			t, err := groupings[len(tables)].ParseTable(f.Blob(), count)
			if err != nil {
				return 0, 0, nil, err
			}
			tables = append(tables, t)
		case f.Tag == tagCount, f.Tag == tagTable, f.Tag == tagRank, f.Tag == tagHitID, f.Tag == tagBody:
			f.Fail()
		default:
			f.Unknown()
		}
	}
	if f.Err() == nil && len(tables) < len(groupings) {
		f.Fail()
	}
	return count, seq, tables, f.Err()
}
