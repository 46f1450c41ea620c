package query

import (
	"errors"
	"testing"

	"github.com/google/go-cmp/cmp"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/geo"
	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
	"tidewater/internal/model/words"
	"tidewater/internal/testing/mutate"
)

func example() *Query {
	text, _ := ParseText(`eros* AND "sea wall" OR -oil`)
	shape, _ := geo.BoxShape(170, 0, -170, 5)
	region, _ := geo.NewRegion(shape)
	return All(text, Inside(region), Overlapping(record.Span{Start: -5}), AnyTag(record.KeywordTerm("a")), AnyID("x", "y"))
}

func TestCodec(t *testing.T) {
	var d Decoder
	first, err := d.Decode(example().Append(nil))
	if diff := cmp.Diff(example(), first, cmp.Transformer("shape", func(r geo.Region) geo.Shape { return r.Shape() })); err != nil || diff != "" {
		t.Fatal(err, diff)
	}
	if second, _ := d.Decode(example().Append(nil)); second.Split().Within != first.Split().Within {
		t.Error("the region was prepared twice")
	}
	page := Page{Order: Relevance, Weights: Weights{[]float32{1.5}, 20}, After: &Position{Rank: -5, Archive: "a", ID: "b"}, Floor: new(int64), Limit: 20, Count: true}
	if got, err := ParsePage(page.Append(nil)); err != nil || !cmp.Equal(page, got) {
		t.Error(cmp.Diff(page, got), err)
	}
}

func TestAPackedOutlineIsShorterAndLosesNothing(t *testing.T) {
	for west, shorter := range map[float64]bool{10.1234567: true, 10.123456789: false} {
		shape, _ := geo.BoxShape(west, 0, 11, 5)
		region, _ := geo.NewRegion(shape)
		plain, packed := Inside(region).Append(nil), Inside(region).AppendPacked(nil)
		q, err := new(Decoder).Decode(packed)
		if err != nil || string(q.Append(nil)) != string(plain) || shorter && 2*len(packed) > len(plain) {
			t.Errorf("from %v: %d bytes for %d, %v", west, len(packed), len(plain), err)
		}
	}
}

func TestALaterReleasesConditionIsNeverSkipped(t *testing.T) {
	node := func(op Op, fields ...[]byte) (b []byte) {
		for _, field := range fields {
			b = append(b, field...)
		}
		return wire.AppendBlob(nil, op.tag(), b)
	}
	id, word := AnyID("x").appendNode(nil, appendShape), (&Query{Op: Word, Words: []string{"dune"}}).appendNode(nil, appendShape)
	hint, option := wire.AppendUint(nil, 11*wire.Field, 1), wire.AppendUint(nil, 11*wire.Field|wire.Required, 1)
	for name, c := range map[string]struct {
		data []byte
		want error
	}{
		"a new kind":                {node(ops), wire.ErrUnsupported},
		"a new kind under OR NOT":   {node(Or, id, node(Not, node(ops+3))), wire.ErrUnsupported},
		"a new option":              {node(And, id, option), wire.ErrUnsupported},
		"a hint":                    {append(node(And, id, hint), hint...), nil},
		"another tokenizer":         {append(wire.AppendUint(nil, tagTokenizer, int(words.Version)+1), word...), wire.ErrUnsupported},
		"another geometry":          {append(wire.AppendUint(nil, tagGeometry, int(geo.Version)+1), id...), wire.ErrUnsupported},
		"words with no tokenizer":   {word, wire.ErrMalformed},
		"ids need no tokenizer":     {id, nil},
		"no condition is not 'all'": {nil, wire.ErrMalformed},
	} {
		if _, err := new(Decoder).Decode(c.data); !errors.Is(err, c.want) {
			t.Errorf("%s: %v, want %v", name, err, c.want)
		}
	}
	if _, err := ParsePage((&Page{Order: Least + 1}).Append(nil)); !errors.Is(err, wire.ErrUnsupported) {
		t.Errorf("a new order: %v", err)
	}
}

// A release with tokenizer 2 and no reading answers unless the query names another. Its own name none.
func TestReleasesAnswerEachOtherUnlessAQueryMeansSomethingElse(t *testing.T) {
	equal := func(op Op, fold bool, v property.Value) *Query {
		name := map[Op]string{Property: "p"}[op]
		return &Query{Op: op, Test: &property.Test{Name: name, Fold: fold, Edges: []property.Value{v, v.Next()}}}
	}
	cherokee := property.OfText("ꮳꮃꭹ")
	for q, differs := range map[*Query]bool{
		{Op: Word, Words: []string{"вода"}}: false, {Op: Word, Words: []string{"ꮳꮃꭹ"}}: true, Negated(AnyTag("\x02ꮳ")): true, AnyID("ꮳ"): false,
		equal(Property, false, cherokee): false, equal(Property, true, cherokee): true,
		equal(Property, false, property.OfNumber("9223372036854775807")): false, equal(Property, false, property.OfNumber("9223372036854775808")): true,
		equal(ID, false, property.OfText("17")): false, equal(ID, false, property.OfNumber("17")): true, equal(Archive, false, property.OfTime(0)): true,
	} {
		var earlier []byte
		if q.needsTokenizer() {
			earlier = wire.AppendUint(nil, tagTokenizer, 2)
		}
		earlier = q.appendNode(earlier, appendShape)
		_, errNow := new(Decoder).Decode(q.Append(nil))
		if _, err := new(Decoder).Decode(earlier); errNow != nil || errors.Is(err, wire.ErrUnsupported) != differs || (string(earlier) != string(q.Append(nil))) != differs {
			t.Errorf("%v: %v, and as an earlier release sends it %v", q, errNow, err)
		}
	}
}

func TestSplitKeepsEveryCondition(t *testing.T) {
	early, late := Overlapping(record.Span{End: 1}), Overlapping(record.Span{Start: 5, End: 6})
	parts := All(example(), early, &Query{Op: Not, Kids: []*Query{late}}).Split()
	if parts.Span.Start != -5 || parts.Within == nil || parts.Intersects != nil || len(parts.Rest) != 5 || parts.Rest[3] != early {
		t.Errorf("%+v", parts)
	}
}

func stemmedPhrase() *Query {
	choice := func(word string) *Query { return &Query{Op: Or, Kids: []*Query{{Op: Word, Words: []string{word}}}} }
	return &Query{Op: Sequence, Kids: []*Query{choice("sand"), choice("bank")}}
}

func TestARequiredFieldInsideAPhraseIsUnsupported(t *testing.T) {
	word := wire.AppendUint(wire.AppendBlob(nil, tagWord, "sand"), 11*wire.Field|wire.Required, 1)
	choice := wire.AppendBlob(nil, Or.tag(), wire.AppendBlob(nil, Word.tag(), word))
	data := wire.AppendBlob(wire.AppendUint(nil, tagTokenizer, int(words.Version)), Sequence.tag(), append(choice, choice...))
	if _, err := new(Decoder).Decode(data); !errors.Is(err, wire.ErrUnsupported) {
		t.Error(err)
	}
}

func FuzzDecode(f *testing.F) {
	mutate.Add(f, example().Append(nil))
	mutate.Add(f, example().AppendPacked(nil))
	mutate.Add(f, stemmedPhrase().Append(nil))
	for op, name := range map[Op]string{Property: "a", ID: "", Archive: ""} {
		edges := []property.Value{property.Text.First(), property.Text.End()}
		mutate.Add(f, (&Query{Op: op, Test: &property.Test{Name: name, Edges: edges, Like: property.NewPattern("%_"), Fold: true}}).Append(nil))
	}
	mutate.Add(f, (&Page{After: &Position{}, Weights: Weights{IDF: []float32{1}}}).Append(nil))
	rec := &record.Record{ID: "x", JSON: []byte(`{"properties":{"a":["b",1]}}`), Shape: geo.Point(175, 1), Text: "sea wall", Tags: []string{record.KeywordTerm("a")}}
	f.Fuzz(func(t *testing.T, data []byte) {
		page, _ := ParsePage(data)
		if rank := page.Weights.Rank([]uint32{1, 0}, 0); rank < 0 {
			t.Fatalf("rank %d", rank)
		}
		var d Decoder
		if q, err := d.Decode(data); err == nil {
			if again, err := d.Decode(q.Append(nil)); err != nil || again.In("a").Match(rec) != q.In("a").Match(rec) {
				t.Fatalf("the query does not survive a second trip: %v", err)
			}
		}
	})
}
