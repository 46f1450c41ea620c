package summary

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/geo"
	"tidewater/internal/model/record"
	"tidewater/internal/summary/cells"
	"tidewater/internal/summary/entry"
)

// AsReleased returns the summary, with its keys, that releases up to 0.3.0 stored for the records of a small segment.
// Salvage needs those very bytes to rebuild a lost page of a segment that has no spare checksums. Nothing else uses this
// file, and it can go once such segments need not be read.
func AsReleased(records []*record.Record) []byte {
	var wide cells.Set
	places, visits := oldVisits(records, &wide)
	wide.Normalize()
	values := oldKeys(records, places, visits)
	s := OutlineOf(records)
	block, last := binary.AppendUvarint(s.appendOutline(nil, &wide), uint64(len(visits))), oldVisit{}
	for _, v := range visits {
		block, last = binary.AppendVarint(binary.AppendUvarint(binary.AppendUvarint(block, v.place-last.place), uint64(v.words)), v.time-last.time), v
	}
	keys := slices.Sorted(maps.Keys(values))
	ids := slices.DeleteFunc(slices.Clone(keys), func(k uint64) bool { return k>>placeBits%4 != oldID })
	stored, base := wire.AppendBytes(nil, binary.AppendUvarint(block, uint64(len(ids)))), int64(0)
	if len(s.Steps) > 0 {
		base = entry.Floor(s.Steps[len(s.Steps)/2].End)
	}
	for keys := range slices.Chunk(keys, 2048) {
		block, position := binary.AppendVarint(nil, base), uint64(0)
		for _, k := range keys {
			block, position = binary.AppendUvarint(block, (k>>droppedBits-position)<<2|k>>placeBits%4), k>>droppedBits
			switch v := values[k]; k >> placeBits % 4 {
			case oldPlaced:
				block = binary.AppendVarint(binary.AppendUvarint(block, k%(1<<placeBits)), v.Spans[0].End-base)
			case oldTerm:
				block = wire.AppendBytes(block, oldUses(v))
			}
		}
		stored = wire.AppendBytes(stored, block)
	}
	sum := xxh3.Hash128(stored).Bytes()
	return append(stored, sum[:]...)
}

// An old key is 40 bits of a hash, one of these kinds, and the place of a placed word.
const (
	oldTerm = iota
	oldPlaced
	oldPrefix
	oldID

	placeBits = 22
)

func oldKey(k entry.Key, kind uint64) uint64 { return uint64(Shortened(k)) | kind<<placeBits }

// oldVisit is a record in a quarter of a degree. With leftOut words it stands for all up to its time, which have no placed keys.
type oldVisit struct {
	place uint64
	words int
	time  int64
}

const leftOut = math.MaxInt32

// oldVisits returns the places of each record, and the newest visits to each. It adds the boxes of too many places to wide.
func oldVisits(records []*record.Record, wide *cells.Set) (places [][]uint64, kept []oldVisit) {
	var all []oldVisit
	for _, r := range records {
		var own []uint64
		times := r.Span.Union(record.Span{Start: r.Sort, End: r.Sort})
		for box := range r.Shape.Boxes {
			b := geo.Grid(5).Block(box)
			width, count := b.East-b.West+1, (b.East-b.West+1)*(b.North-b.South+1)
			if count > cells.FewSquares {
				wide.Add(box, times)
				continue
			}
			for i := range count {
				own = append(own, uint64((b.South+i/width)<<11|(b.West+i%width)))
			}
		}
		slices.Sort(own)
		places = append(places, slices.Compact(own))
		for _, place := range places[len(places)-1] {
			all = append(all, oldVisit{place, 1 + len(r.Text)/7 + len(r.Tags), entry.Ceiling(times.End)})
		}
	}
	slices.SortFunc(all, func(a, b oldVisit) int {
		return cmp.Or(cmp.Compare(a.place, b.place), cmp.Compare(b.time, a.time), b.words-a.words)
	})
	const depth = 3200
	words := map[uint64]int{}
	for _, v := range all {
		if words[v.place] > depth {
			continue
		}
		if words[v.place] += v.words; words[v.place] > depth {
			v.words = leftOut
		}
		kept = append(kept, v)
	}
	return places, kept
}

// oldKeys returns each key with its neighbours, and the spans of all its records, the latest first.
func oldKeys(records []*record.Record, places [][]uint64, visits []oldVisit) map[uint64]*entry.Entry {
	floors, values := map[uint64]int64{}, map[uint64]*entry.Entry{}
	for _, v := range visits {
		if v.words == leftOut {
			floors[v.place] = v.time
		}
	}
	add := func(key uint64, spans ...entry.Span) *entry.Entry {
		values[key] = cmp.Or(values[key], new(entry.Entry))
		values[key].Spans = append(values[key].Spans, spans...)
		return values[key]
	}
	var b entry.Builder
	for i, r := range records {
		b.Add(r)
		span := entry.Span{Start: entry.Floor(min(r.Span.Start, r.Sort)), End: entry.Ceiling(max(r.Span.End, r.Sort))}
		for _, term := range slices.AppendSeq(slices.Clone(r.Tags), r.Words()) {
			key := Shortened(entry.WordKey(term))
			add(oldKey(key, oldTerm), span)
			for _, place := range places[i] {
				if floor, full := floors[place]; !full || span.End > floor {
					add(oldKey(key>>60<<60|entry.Key(key.Mix(place&^(7<<11|7))>>4), oldPlaced)|place, span)
				}
			}
		}
	}
	var e entry.Entry
	for run, slice := b.Run(), 0; slice < entry.Slices; slice++ {
		for c, _ := run.Slice(slice); c.Next(); {
			if c.Read(&e); c.Key.Kind() != entry.Word || values[oldKey(c.Key, oldTerm)] != nil { // not the empty word, nor that of a period
				v := add(oldKey(c.Key, [...]uint64{entry.Word: oldTerm, entry.Prefix: oldPrefix, entry.ID: oldID}[c.Key.Kind()]))
				v.Neighbours = v.Neighbours.Union(e.Neighbours)
			}
		}
	}
	for _, v := range values {
		slices.SortFunc(v.Spans, func(a, b entry.Span) int { return cmp.Or(cmp.Compare(b.End, a.End), cmp.Compare(b.Start, a.Start)) })
	}
	return values
}

func oldUses(e *entry.Entry) (dst []byte) {
	switch n := e.Neighbours.Folded(); {
	case n == 0:
		dst = []byte{129}
	case n == math.MaxUint64:
		dst = []byte{130}
	case bits.OnesCount64(n) > 8:
		dst = binary.LittleEndian.AppendUint64([]byte{131}, n)
	default:
		for ; n != 0; n &= n - 1 {
			dst = append(dst, byte(bits.TrailingZeros64(n))|byte(min(n&(n-1), 1))<<6)
		}
	}
	const oldSpans = 32
	spans := slices.Compact(e.Spans)
	for ; len(spans) > oldSpans; spans = spans[:len(spans)-1] {
		spans[len(spans)-2].Start = min(spans[len(spans)-2].Start, spans[len(spans)-1].Start)
	}
	end := spans[0].End
	dst = binary.AppendVarint(dst, end)
	for _, s := range spans {
		if dst, end = binary.AppendUvarint(dst, uint64((end-s.End)<<1|min(s.End-s.Start, 1))), s.End; s.Start < s.End {
			dst = binary.AppendUvarint(dst, uint64(s.End-s.Start))
		}
	}
	return dst
}
