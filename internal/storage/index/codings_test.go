package index

import (
	"errors"
	"slices"
	"testing"
)

// A table of codes, a head of a group and a block of sequences have passed their checksums when they are read. Whatever
// they hold, reading must end, with a result or an error.
func FuzzCodesHeadsAndSequences(f *testing.F) {
	setFor(f, &packedDocs, 0)
	s := must(openBytes(new(archive).write(newMaker(9).records(100), nil)))
	b, r := s.sharedBook(), s.wary()
	body := slices.Clone(r.row(nil, 0).body)
	var w writtenWriter
	for seq := range uint64(100) {
		w.add(seq * seq)
	}
	f.Add([]byte(b[le.Uint32(b[4:]):]), body)
	f.Add(slices.Clone(r.pages.read(&r.pages.groups, s.headAt(0), groupHeadBytes)), body)
	f.Add(w.finish(), body)
	f.Fuzz(func(t *testing.T, data, row []byte) {
		for _, read := range []func(){
			func() {
				ids, rest := readIDSpelling(data)
				ids.read(row, new([]byte))
				b.unpack(nil, row, new(readCodes(rest)).decoder(), new(facts))
			},
			func() {
				var shape entryShape
				shape.read((*[groupHeadBytes]byte)(data))
				shape.locatorIn(row)
			},
			func() {
				(&writtenReader{section: heapStretch(data), blocks: 1, ofBlock: make([]uint64, writtenDocs)}).of(0)
			},
		} {
			err := func() (err error) {
				defer guard(&err, trapFaults())
				read()
				return nil
			}()
			if err != nil && !errors.Is(err, ErrInternal) {
				t.Error(err)
			}
		}
	})
}
