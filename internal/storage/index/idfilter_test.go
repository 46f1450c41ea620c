package index

import (
	"fmt"
	"slices"
	"testing"
)

func TestIDFilterPassesFewAbsentIDs(t *testing.T) {
	const ids = 50_000
	s := &Segment{idFilter: emptyIDFilter(ids, idsPerBlock)}
	for i := range ids {
		s.idFilter.add(NewKey(fmt.Sprint("cast-", i)))
	}
	s.idFilter.finish()
	passed := 0
	for i := range 2 * ids {
		id := NewKey(fmt.Sprint("cast-", i))
		may := s.mayHaveID(id, s.idFilter.blockOf(id))
		if passed += int(bit(may)); i < ids && !may {
			t.Fatalf("%s is ruled out", id.text)
		}
	}
	if absent := passed - ids; absent > ids/500 {
		t.Errorf("%d of %d absent ids pass", absent, ids)
	}
}

// The filter's pages are never checked.
func TestADamagedIDFilterHidesNoRecord(t *testing.T) {
	a := new(archive)
	file := &medium{bytes: a.write(newMaker(12).records(700), nil)}
	s, alarms := must(Open(file)), 0
	s.OnDamage(func() { alarms++ })
	sound := slices.Clone(s.idFilter)
	for name, spoil := range map[string]func(f idFilter){
		"zeroed":  func(f idFilter) { clear(f) },
		"shifted": func(f idFilter) { copy(f, f[cacheLine:]) },
		"one bit": func(f idFilter) { le.PutUint64(f, le.Uint64(f)&(le.Uint64(f)-1)) },
	} {
		new(reading).of(s).pages.read(new(window), 0, s.layout.Body)
		spoil(s.idFilter)
		alarms = 0
		for want, r := range a.records[0] {
			if doc, ok, err := lookup(s, r.ID); !ok || int(doc) != want || err != nil {
				t.Fatalf("%s: %s is at %d, %v, %v", name, r.ID, doc, ok, err)
			}
		}
		if copy(s.idFilter, sound); alarms == 0 {
			t.Errorf("%s: no alarm", name)
		}
	}
}

func TestABitmapRemembersOnlyItsLastDocs(t *testing.T) {
	b := BitmapOf([]uint64{0b110, 0, 1})
	first := b.version()
	if _, ok := b.since(version{}); ok || !slices.Equal(slices.Collect(b.All()), []uint32{1, 2, 128}) {
		t.Fatalf("%v, and the order is known: %v", slices.Collect(b.All()), ok)
	}
	for doc := uint32(200); doc < 200+5*rememberedDocs; doc++ {
		before := b.version()
		b = b.With(doc, 1)
		if docs, ok := b.since(before); !ok || !slices.Equal(docs, []uint32{doc}) || len(b.last) > 2*rememberedDocs {
			t.Fatalf("after %d: %v, %v, with %d remembered", doc, docs, ok, len(b.last))
		}
	}
	if docs, ok := b.since(first); ok || b.Len() != 3+5*rememberedDocs {
		t.Errorf("%d docs, of which %d are new: %v", b.Len(), len(docs), ok)
	}
}
