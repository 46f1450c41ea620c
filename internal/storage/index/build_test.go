package index

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/model/record"
	keys "tidewater/internal/summary/entry"
	"tidewater/internal/summary/entry/entrytest"
)

// oddFeatures returns Features in the order of a segment, whose words are of every length and frequency.
func oddFeatures(seed uint64, n int) (features [][]byte, records []*record.Record) {
	dice := rand.New(rand.NewPCG(seed, 1))
	pick := func(from ...string) string { return from[dice.IntN(len(from))] }
	text := func(most int) string {
		var b strings.Builder
		for range dice.IntN(most) {
			b.WriteString(pick("tide", "The", "of", "O'Brien's", "érosion", "海岸", `\n`, strings.Repeat("l", 13+dice.IntN(5)), strings.Repeat("long", 20),
				fmt.Sprint("w", dice.IntN(300)), fmt.Sprint("w", dice.IntN(300)), fmt.Sprint("r", dice.IntN(1e6)), fmt.Sprint("arareandverylongword", dice.IntN(1e3))))
			b.WriteString(pick(" ", " ", " ", ", "))
		}
		return b.String()
	}
	var made [][]byte
	var all []*record.Record
	for i := range n {
		description, x := text(40), dice.Float64()*3
		if i == 7 && seed%4 == 0 {
			description = strings.Repeat("of tide ", 150_000) + description
		}
		made = append(made, fmt.Appendf(nil, `{"type":"Feature","id":"r%d","geometry":%s,"properties":{"datetime":"20%02d-02-01T00:00:00Z",%s"title":"%s","description":"%s","keywords":["%s","%s"]}}`,
			i, pick("null", fmt.Sprintf(`{"type":"Point","coordinates":[%.3f,1]}`, x), fmt.Sprintf(`{"type":"LineString","coordinates":[[%.3f,1],[1,1.5]]}`, x)), dice.IntN(20),
			pick("", `"depth":3,`, `"tidewater:visibility":"own","secret":"x",`, `"start_datetime":"1990-01-01T00:00:00Z","end_datetime":"2001-01-01T00:00:00Z",`),
			text(3), description, text(2), pick("a", `a\u0000`, "")))
		all = append(all, must(record.Parse(made[i])))
	}
	for _, i := range byPlace(all) {
		features, records = append(features, made[i]), append(records, all[i])
	}
	return features, records
}

// postingsOf is a plain twin of the inverter.
func postingsOf(records []*record.Record) map[string][][2]uint32 {
	uses := map[string][][2]uint32{}
	for doc, r := range records {
		for _, tag := range r.Tags {
			uses[tag] = append(uses[tag], [2]uint32{uint32(doc), 0})
		}
		position, text := 0, r.Text+"\n"
		for word := range r.Words() {
			uses[word] = append(uses[word], [2]uint32{uint32(doc), uint32(position)})
			position, text = position+1+strings.IndexByte(" \n", text[len(word)]), text[len(word)+1:]
		}
	}
	return uses
}

func storedPostings(s *Segment) map[string][][2]uint32 {
	uses, r := map[string][][2]uint32{}, s.scanner()
	var c cursor
	for terms := r.termsFrom(0, nil); terms.next(); {
		var own [][2]uint32
		for c.reset(r, terms.list); c.load(0); {
			var positions []byte
			if !isTag(terms.term) {
				positions = c.blockPositions()
			}
			for _, doc := range c.docs[:c.n] {
				for gap, at := uint64(1), uint32(0); gap&1 != 0; own = append(own, [2]uint32{doc, at}) {
					if gap = 0; len(positions) > 0 {
						gap, positions = uvarint(positions)
					}
					at += uint32(gap >> 1)
				}
			}
		}
		uses[string(terms.term)] = own
	}
	return uses
}

func TestABuildHasEveryUseOfEveryTermWhereverItsChunksEnd(t *testing.T) {
	for seed := range uint64(12) {
		features, records := oddFeatures(seed, []int{9, 1, 300, 1500}[seed%4])
		setFor(t, &chunkUses, []int{1 << 19, 40, 3000}[seed%3])
		setFor(t, &termBatchBytes, []int{1, 1 << 20, 500, 1 << 20, 5000}[seed%5])
		setFor(t, &queueBytes, 1+int(seed)*1000)
		var built, written bytes.Buffer
		var by Byproducts
		if err := Build(&Output{Writer: &built, Byproducts: &by}, len(features), func(i int) []byte { return features[i] }, nil); err != nil {
			t.Fatal(err)
		}
		if must(Write(&written, records, nil)); !bytes.Equal(built.Bytes(), written.Bytes()) {
			t.Errorf("seed %d: Build and Write differ", seed)
		}
		s := must(openBytes(built.Bytes()))
		if !reflect.DeepEqual(storedPostings(s), postingsOf(records)) {
			t.Errorf("seed %d: the postings are wrong", seed)
		}
		if !bytes.Equal(by.Sketch, must(s.Sketch(nil))) {
			t.Errorf("seed %d: the sketch is not that of the segment", seed)
		}
		checkByproductEntries(t, s, by.Entries, records)
	}
}

// checkByproductEntries wants the entries that the segment gives, with all the neighbours that the records give and none that it lacks.
func checkByproductEntries(t *testing.T, s *Segment, run keys.Run, records []*record.Record) {
	t.Helper()
	var scanned map[keys.Key]*keys.Entry
	source := Part{Source: s}.Summary()
	must(0, source.Runs(0, func(run keys.Run) error { scanned = entrytest.Entries(run); return nil }))
	got, least := entrytest.Entries(run), entrytest.Entries(entrytest.Run(records))
	if len(got) != len(scanned) || run.Records() != int64(len(records)) {
		t.Fatalf("%d entries of %d records, want %d of %d", len(got), run.Records(), len(scanned), len(records))
	}
	for key, want := range scanned {
		have := got[key]
		if have == nil || !have.Neighbours.Covers(least[key].Neighbours) || !want.Neighbours.Covers(have.Neighbours) {
			t.Fatalf("got %+v, whose neighbours must lie between %v and %v", have, least[key].Neighbours, want.Neighbours)
		}
		if want.Neighbours = have.Neighbours; !reflect.DeepEqual(have, want) {
			t.Fatalf("got %+v, want %+v", have, want)
		}
	}
}

func TestABuildRefusesABadRecordAndARepeatedID(t *testing.T) {
	features, _ := oddFeatures(1, 400)
	build := func(at int, feature []byte) error {
		all := slices.Clone(features)
		all[at] = feature
		return Build(io.Discard, len(all), func(i int) []byte { return all[i] }, nil)
	}
	for _, at := range []int{0, 200, 399} {
		if err := build(at, []byte(`{"type":`)); err == nil || !strings.HasPrefix(err.Error(), fmt.Sprintf("record %d: ", at+1)) {
			t.Errorf("a bad record at %d gives %v", at, err)
		}
		if err := build(at, features[100]); !errors.Is(err, ErrRepeatedID) {
			t.Errorf("a repeated id at %d gives %v", at, err)
		}
	}
}
