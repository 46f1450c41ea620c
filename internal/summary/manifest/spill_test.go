package manifest_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"tidewater/internal/model/record"
	"tidewater/internal/summary/manifest"
)

// The owner takes 2,000 records a second, with 20 new words in each. The keeper gets each version's layers as late as it may.
func TestAddendaRuleOutAbsentWordsAndNoOthersAtTheHighestKeyedRate(t *testing.T) {
	o, m := harbour()
	keeper, random := kept{}.fetch(m, o), rand.New(rand.NewPCG(1, 1))
	word := func() string { return fmt.Sprintf("w%010x", random.Uint64()>>24) }
	var written []string
	var versions []*manifest.Manifest
	const gap, absent = time.Second / 20, 50
	for write := range 40 {
		var records []*record.Record
		for i := range 100 {
			words := make([]string, 20)
			for j := range words {
				words[j] = word()
			}
			if records = append(records, note(fmt.Sprint(write, "-", i), strings.Join(words, " "))); i%33 == 0 {
				written = append(written, words[0], words[1][:7]+"*")
			}
		}
		o.write(records)
		held := pull(nil, must(o.Addendum(o.now)))
		for _, w := range written {
			if ruledOut(t, textQuery(w), held, keeper) {
				t.Fatalf("after write %d, %q is ruled out", write, w)
			}
		}
		passed := 0
		for range absent {
			if !ruledOut(t, wordQuery(word()), held, keeper) {
				passed++
			}
		}
		if passed > absent/5 {
			t.Fatalf("after write %d, %d of %d absent words pass", write, passed, absent)
		}
		if versions = append(versions, o.run(gap).Manifest); len(versions) == int(manifest.DeliveryTime/gap) {
			keeper, versions = keeper.fetch(versions[0], o), versions[1:]
		}
	}
}

func TestWitnessesGetNoVersionWhoseLayersMayNotHaveLeft(t *testing.T) {
	o, m := harbour()
	keeper := kept{}.fetch(m, o)
	o.write(notes("signed", 1))
	version := o.run(0).Manifest
	held := must(o.Addendum(o.now))
	if !ruledOut(t, wordQuery("kelp"), held, keeper) || ruledOut(t, wordQuery("signed0"), held, keeper) {
		t.Errorf("%v does not tell which words the archive has", held.Edition())
	}
	if !held.Edition().Before(version.Edition()) || o.run(4*time.Second).Manifest != version {
		t.Error("the addendum cost another version")
	}
}

func TestOnAThinLineAnAddendumMatchesAnyWordInPlaceOfASpill(t *testing.T) {
	o, m := harbour()
	keeper := kept{}.fetch(m, o)
	o.SpareLine(func() bool { return true })
	o.write(notes("few", 10))
	if held := must(o.Addendum(o.now)); !ruledOut(t, wordQuery("kelp"), held, keeper) {
		t.Error("a small write has it match any word")
	}
	var records []*record.Record
	for i := range 1000 {
		records = append(records, note(fmt.Sprint("many", i), fmt.Sprintf("a%[1]d b%[1]d c%[1]d d%[1]d e%[1]d f%[1]d g%[1]d h%[1]d i%[1]d", i)))
	}
	o.write(records)
	held := must(o.Addendum(o.now))
	if size := len(held.AppendSince(nil, m)); size > 4<<10 {
		t.Errorf("each witness is sent %d bytes", size)
	}
	for _, word := range []string{"few0", "a0", "i999"} {
		if ruledOut(t, wordQuery(word), pull(nil, held), keeper) {
			t.Errorf("%q is ruled out", word)
		}
	}
}
