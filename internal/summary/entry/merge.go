package entry

import (
	"io"
	"math"
	"slices"
)

// Join returns one run on the heap with the entries of some others.
func Join(runs ...Run) (Run, error) {
	size := trailerSize
	for _, r := range runs {
		size += len(r) - trailerSize
	}
	w := writer{data: make([]byte, 0, size)}
	err := w.merge(0, Slices, runs)
	return w.data, err
}

// Merge is Join for a result of any size, which it writes out. It holds one entry at a time.
func Merge(out io.Writer, runs ...Run) error { return (&writer{out: out}).merge(0, Slices, runs) }

// MergeSlice is Merge for the entries of one slice.
func MergeSlice(out io.Writer, slice int, runs []Run) error {
	return (&writer{out: out}).merge(slice, slice+1, runs)
}

// JoinSlice is Join for the entries of one slice, with or without those of ids.
func JoinSlice(slice int, ids bool, runs ...Run) (Run, error) {
	size := trailerSize
	for _, r := range runs {
		size += int(min(r.end(slice)-r.end(slice-1), uint64(len(r))))
	}
	w := writer{data: make([]byte, 0, size), noIDs: !ids}
	err := w.merge(slice, slice+1, runs)
	return w.data, err
}

// Splicer returns a function that must be given the MergeSlice of each slice in turn. It writes what Merge would.
func Splicer(out io.Writer) func(slice int, part Run) error {
	w := writer{out: out}
	return func(slice int, part Run) error {
		w.endSlices(slice)
		w.data, w.entries = slices.Clip(part[:len(part)-trailerSize]), uint32(part.Len())
		if w.flush(); slice == Slices-1 {
			w.data = nil
			w.finish(part.Records())
		}
		return w.err
	}
}

// ended is the next key of a cursor that has no more. It is of no Kind.
const ended Key = math.MaxUint64

func (w *writer) merge(from, to int, runs []Run) (err error) {
	cursors, next := make([]Cursor, len(runs)), make([]Key, len(runs)+1)
	next[len(runs)] = ended
	advance := func(i int) {
		for next[i] = ended; next[i] == ended && cursors[i].Next(); {
			if key := cursors[i].Key; !w.noIDs || key.Kind() != ID {
				next[i] = key
			}
		}
	}
	var sum, part Entry
	var body []byte
	var same []Cursor
	for slice := from; slice < to && w.err == nil; slice++ {
		for i, r := range runs {
			if cursors[i], err = r.Slice(slice); err != nil {
				return err
			}
			advance(i)
		}
		for key := slices.Min(next); key != ended; key = slices.Min(next) {
			same = same[:0]
			for i := range cursors {
				if next[i] == key {
					same = append(same, cursors[i])
					advance(i)
				}
			}
			if len(same) == 1 || key.Kind() != Word {
				w.add(key, same[0].body)
				continue
			}
			same[0].Read(&sum)
			for i := range same[1:] {
				same[1+i].Read(&part)
				sum.add(&part)
			}
			sum.limit()
			body = sum.appendBody(body[:0])
			w.add(key, body)
		}
	}
	var records int64
	for _, r := range runs {
		records += r.Records()
	}
	w.finish(records)
	return w.err
}
