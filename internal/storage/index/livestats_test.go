package index

import (
	"math/rand/v2"
	"testing"
)

func TestWordStatisticsAreThoseOfTheLiveRecords(t *testing.T) {
	a, buffer, random := new(archive), NewBuffer(), rand.New(rand.NewPCG(1, 2))
	segment := must(openBytes(a.write(newMaker(5).records(1500), nil)))
	records := a.records[0]
	for _, r := range records {
		buffer.Add(r)
	}
	versions := []Bitmap{{}}
	for _, n := range []int{1, 3, 40, 900, 9000} {
		docs := make([]uint32, n)
		for i := range docs {
			docs[i] = uint32(random.IntN(len(records)))
		}
		versions = append(versions, versions[len(versions)-1].With(docs...))
	}
	for _, version := range []int{0, 1, 1, 3, 2, 4, 5, 1} { // an older snapshot may be asked after a newer one
		deleted, words, holders := versions[version], int64(0), map[string]int64{"absent": 0}
		for doc, r := range records {
			live, seen := int64(bit(!deleted.Has(uint32(doc)))), map[string]bool{}
			for word := range r.Words() {
				if words += live; !seen[word] {
					seen[word] = true
					holders[word] += live
				}
			}
		}
		for _, part := range []Part{{Source: segment, Deleted: deleted}, {Source: buffer.View(), Deleted: deleted}} {
			if got := must(part.Words()); got != words {
				t.Fatalf("%T without %d docs has %d words, want %d", part.Source, deleted.Len(), got, words)
			}
			for word, want := range holders {
				if got := must(part.DocFreq(word)); got != want {
					t.Fatalf("%T without %d docs has %d with %q, want %d", part.Source, deleted.Len(), got, word, want)
				}
			}
		}
	}
}
