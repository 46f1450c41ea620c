package bucket

import (
	"encoding/binary"
	"errors"
	"slices"

	"tidewater/internal/base/wire"
)

// The fields of a grouping, and of a table.
//
//	key:     | its number less that of the key before, varint | length, text |
//	bucket:  | key | count uvarint |
const (
	tagKind  = 1*wire.Field | wire.Number | wire.Required
	tagZoom  = 2*wire.Field | wire.Number | wire.Required
	tagLimit = 3*wire.Field | wire.Number | wire.Required
	tagKeys  = 4*wire.Field | wire.Blob | wire.Required
	tagDepth = 8*wire.Field | wire.Number
	tagBy    = 11*wire.Field | wire.Blob | wire.Required
	tagOf    = 12*wire.Field | wire.Blob | wire.Required

	tagBuckets  = 5*wire.Field | wire.Blob | wire.Required
	tagOverflow = 6*wire.Field | wire.Number | wire.Required
	tagCut      = 7*wire.Field | wire.Number | wire.Required
	tagShort    = 9*wire.Field | wire.Number
	tagBeyond   = 10*wire.Field | wire.Number
	tagStats    = 13*wire.Field | wire.Blob | wire.Required // of each bucket
)

// maxOverflow keeps a sum over any roster from overflowing.
const maxOverflow = 1 << 46

func appendKey(dst []byte, key Key, last *int64) []byte {
	dst, *last = binary.AppendVarint(dst, key.Number-*last), key.Number
	return wire.AppendBytes(dst, key.Text)
}

func readKey(r *wire.Reader, last *int64) Key {
	*last += r.Varint()
	return Key{*last, string(r.Bytes())}
}

// Append appends g for AppendParsed.
func (g *Grouping) Append(dst []byte) []byte {
	dst = wire.AppendUint(wire.AppendUint(wire.AppendUint(dst, tagKind, g.Kind), tagZoom, g.Zoom), tagLimit, g.Limit)
	if g.ReadsProperties() {
		dst = wire.AppendBlob(wire.AppendBlob(dst, tagBy, g.By), tagOf, g.Of)
	}
	if dst = wire.AppendUint(dst, tagDepth, g.Depth); !g.Fixed {
		return dst
	}
	return wire.AppendNested(dst, tagKeys, func(b []byte) []byte {
		var last int64
		for _, key := range g.Keys {
			b = appendKey(b, key, &last)
		}
		return b
	})
}

// AppendParsed decodes a grouping onto a list. The error is wire.ErrUnsupported for a kind that this build lacks.
func AppendParsed(list []Grouping, data []byte) ([]Grouping, error) {
	var g Grouping
	f := wire.NewFields(data)
	for f.Next() {
		switch f.Tag {
		case tagKind:
			if g.Kind = Kind(min(f.Uint(), uint64(Names))); f.Uint() > uint64(Names) {
				f.Unknown()
			}
		case tagBy:
			g.By = string(f.Blob())
		case tagOf:
			g.Of = string(f.Blob())
		case tagZoom:
			g.Zoom = uint8(f.Bounded(MaxZoom))
		case tagLimit:
			g.Limit = f.Bounded(MaxBuckets)
		case tagDepth:
			g.Depth = int(min(f.Uint(), MaxDepth))
		case tagKeys:
			r, last := wire.NewReader(f.Blob()), int64(0)
			for g.Fixed = true; r.Len() > 0 && r.Err() == nil && len(g.Keys) < MaxBuckets; {
				g.Keys = append(g.Keys, readKey(&r, &last))
			}
			f.Check(r.Done())
		default:
			f.Unknown()
		}
	}
	named := (g.Kind == Property) == (g.By != "") && (g.Kind != Whole || g.Of != "")
	if f.Err() == nil && (g.Kind == 0 || !named || g.Limit > g.Kind.Most() || len(list) == MaxGroupings || !slices.IsSortedFunc(g.Keys, Key.Compare)) {
		f.Fail()
	}
	if f.Err() != nil {
		return list, f.Err()
	}
	return append(list, g), nil
}

// Append appends t for ParseTable.
func (t *Table) Append(dst []byte) []byte {
	dst = wire.AppendFlag(wire.AppendUint(dst, tagOverflow, t.Overflow), tagCut, t.Cut)
	dst = wire.AppendUint(wire.AppendUint(dst, tagShort, t.Short), tagBeyond, t.Beyond)
	if len(t.Stats) > 0 {
		dst = wire.AppendNested(dst, tagStats, func(b []byte) []byte {
			for _, s := range t.Stats {
				b = s.append(b)
			}
			return b
		})
	}
	return wire.AppendNested(dst, tagBuckets, func(b []byte) []byte {
		var last int64
		for _, bucket := range t.Buckets {
			b = binary.AppendUvarint(appendKey(b, bucket.Key, &last), uint64(bucket.Count))
		}
		return b
	})
}

// ParseTable decodes a member's table, and checks that it could be that of so many matches under g.
func (g *Grouping) ParseTable(data []byte, matches int64) (t Table, err error) {
	f := wire.NewFields(data)
	for f.Next() {
		switch f.Tag {
		case tagOverflow:
			t.Overflow = int64(f.Bounded(maxOverflow))
		case tagCut:
			t.Cut = f.Flag()
		case tagShort:
			t.Short = int64(f.Bounded(maxOverflow))
		case tagBeyond:
			t.Beyond = int64(f.Bounded(maxOverflow))
		case tagStats:
			r := wire.NewReader(f.Blob())
			for r.Len() > 0 && r.Err() == nil && len(t.Stats) < g.room() && g.Of != "" {
				t.Stats = append(t.Stats, readStats(&r))
			}
			f.Check(r.Done())
		case tagBuckets:
			r, last := wire.NewReader(f.Blob()), int64(0)
			for t.Buckets = make([]Bucket, 0, min(r.Len()/3, g.room())); r.Len() > 0 && r.Err() == nil && len(t.Buckets) < g.room(); {
				t.Buckets = append(t.Buckets, Bucket{readKey(&r, &last), int64(r.Int(int(matches)))})
			}
			f.Check(r.Done())
		default:
			f.Unknown()
		}
	}
	if err := f.Err(); err != nil {
		return Table{}, err
	}
	if t.Cut && t.Beyond == 0 { // an earlier release does not say
		t.Short, t.Beyond = t.Overflow, t.Overflow
	}
	return t, g.check(&t, matches)
}

func (g *Grouping) check(t *Table, matches int64) error {
	sum := t.Overflow
	for i, b := range t.Buckets {
		if sum += b.Count; b.Count == 0 || !g.canHave(b.Key) || i > 0 && ByKey(t.Buckets[i-1], b) >= 0 {
			return errors.New("a bucket is empty, impossible or out of order")
		}
	}
	switch {
	case sum < matches || sum > matches && (!g.Kind.IsTag() || matches == 0) || sum > maxOverflow:
		return errors.New("the buckets do not add up to the count")
	case t.Short > t.Beyond || t.Beyond > t.Overflow || t.Beyond > 0 && !t.Cut:
		return errors.New("more is said to be left out than can be")
	case g.Of != "" && len(t.Stats) != len(t.Buckets):
		return errors.New("the stats are not those of the buckets")
	case t.Cut && g.Fixed:
		return errors.New("a bucket that was asked for is left out")
	}
	return nil
}
