package index

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
)

// Up to four pages in a row, or their checksums, are lost. Every read is still right, and Mend gives a sound segment.
func TestParityMakesUpForLostPages(t *testing.T) {
	for _, docs := range []int{1, 20, 700} {
		m, a := newMaker(12), new(archive)
		file := a.write(m.parsed(docs), nil)
		body := int(a.parts[0].Source.(*Segment).layout.Body)
		var want bytes.Buffer
		must(Mend(&want, a.parts, nil, nil))
		for at := 0; at < body; at += pageBytes {
			for _, lost := range [][2]int{{at, at + 1}, {at, min(at+stripBytes, body)}, {body + at/pageBytes*4, body + at/pageBytes*4 + 4}} {
				damaged, alarms := slices.Clone(file), 0
				for i := lost[0]; i < lost[1]; i++ {
					damaged[i] ^= byte(i) | 1
				}
				s := must(openBytes(damaged))
				s.OnDamage(func() { alarms++ })
				checkDocs(t, s, a.records[0])
				q, p := m.query(a.records[0])
				err := searchAndRead(t, a, s, q, p)
				var got bytes.Buffer
				must(Mend(&got, []Part{{Source: s}}, nil, nil))
				if err != nil || !bytes.Equal(got.Bytes(), want.Bytes()) || !errors.Is(s.Verify(), ErrCorrupt) || alarms == 0 {
					t.Fatalf("%d docs, bytes %v: search %v, %d alarms, check %v", docs, lost, err, alarms, s.Verify())
				}
			}
		}
	}
}

func TestParityOfSeveralBlocks(t *testing.T) {
	var file bytes.Buffer
	out := pageWriter{w: &file}
	for i := 0; out.offset() < 2*blockBytes+pageBytes+99; i++ {
		out.write(fmt.Append(nil, i*i))
	}
	out.flush(len(out.buf))
	b := newBody(file.Bytes(), out.sums)
	if b.parity = out.parity; uint64(len(b.parity)) != parityLen(out.written) {
		t.Fatalf("%d bytes of parity for %d", len(b.parity), out.written)
	}
	for _, page := range []uint32{0, 5, 1023, 1024, 2047, 2048, 2049} {
		want := slices.Clone(b.page(page))
		clear(b.page(page))
		if !bytes.Equal(b.restore(page), want) {
			t.Errorf("page %d was not restored", page)
		}
		copy(b.page(page), want)
	}
	b.page(1)[7]++
	if b.page(5)[7]++; b.restore(1) != nil || b.restore(5) != nil {
		t.Error("two pages under one parity cannot be restored")
	}
}
