package index

import (
	"bytes"
	"slices"
	"testing"

	"tidewater/internal/model/geo"
	"tidewater/internal/model/record"
)

// Stored bodies depend on these spellings.
func TestFactsKeepTheirSpelling(t *testing.T) {
	f := new(facts).of(nil, 1726630286_500000, must(geo.BoxShape(-48.4430621, -0.05, 180, 0)))
	coded := []byte{codeHot + factTime, codeRaw, 1, ' ', codeHot + factDate, codeRaw, 1, ' ', codeHot + factBounds, codeRaw, 1, ' '}
	coded = append(coded, bytes.Repeat([]byte{codeHot + factCoordinate}, 4)...)
	const want = "2024-09-18T03:31:26 2024-09-18 48.4430621,-0.05,180,0 48.4430621,-0.05180,-0.05"
	if got := bookOf(nil, nil).decode(nil, coded, f); string(got) != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}

func TestTimeAndPlaceTakeAByteEach(t *testing.T) {
	r := must(record.Parse([]byte(`{"type":"Feature","id":"r-17","properties":{"datetime":"2024-09-18T03:31:26Z"},` +
		`"geometry":{"type":"LineString","coordinates":[[-5.711144,4.538911],[5.708376,-4.538747]]}}`)))
	sample := bodiesOfRecords(2, func(int) *record.Record { return r })
	c, _ := train(sample)
	body, f := sample.at(0)
	kinds := map[pieceKind]int{}
	for p := range pieces(body, f, c.factual, nil) {
		kinds[p.kind]++
	}
	if kinds[digitsPiece] != 0 || kinds[factPiece] != 6 {
		t.Errorf("%s has %d runs of digits and %d facts", body, kinds[digitsPiece], kinds[factPiece])
	}
}

func FuzzBodyCoding(f *testing.F) {
	records := newMaker(8).records(300)
	for _, r := range records {
		f.Add(r.JSON, []byte(r.ID), int64(r.Sort), []byte(r.Shape))
	}
	f.Add([]byte(`{"a\",":"b","":[-0.001e7, " abcdefghijkl abcdefghijklm Z é",""":`), []byte("abc"), int64(0), []byte(geo.Point(0.001, 0)))
	sample := bodiesOfRecords(len(records), func(i int) *record.Record { return records[i] })
	plain, info := trainWith(sample, nil)
	copying, longer := trainWith(sample, slices.Concat(records[0].JSON, records[1].JSON))
	// A book of version 2 has phrases in its first slots.
	second := slices.Clone(plain.book)
	for i := range factKinds {
		second[i*slotBytes], second[i*slotBytes+slotBytes-1] = "-:.T"[i], 1
	}
	old := newCoder(second, info)
	packers := []*coder{newCoder(plain.withTables(sample, 0, true), info), newCoder(copying.withTables(sample, int(longer.Passages), true), longer)}
	f.Fuzz(func(t *testing.T, body, id []byte, sort int64, shape []byte) {
		known := new(facts).of(id, record.Time(sort), shape)
		for _, c := range []*coder{plain, copying, old} {
			if got := c.book.decode([]byte("x"), c.encode(nil, body, known), known); !bytes.Equal(got[1:], body) {
				t.Errorf("%q came back as %q", body, got)
			}
		}
		for _, c := range packers {
			ids, codes := c.book.tables()
			row := c.encode(ids.append(nil, id), body, known)
			if got := c.book.unpack([]byte("x"), ids.skip(row), codes.decoder(), known); !bytes.Equal(got[1:], body) || !bytes.Equal(ids.read(row, new([]byte)), id) {
				t.Errorf("packed, %q with the id %q came back as %q", body, id, got)
			}
		}
	})
}

func (c *coder) encode(dst, body []byte, f *facts) []byte {
	w := bodyWriter{symbolWriter: symbolWriter{coder: c}}
	return append(dst, w.encode(body, f)...)
}
