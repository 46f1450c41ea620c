package mix

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"tidewater/internal/local/corpus"
)

// fingerprint hashes a sample of the records, searches and writes of a full-size corpus and a mix.
func fingerprint(t *testing.T, name, recipe string) string {
	c, err := corpus.New(corpus.Spec{Name: name, Seed: 1, Archives: 1000, Records: 1e8})
	if err != nil {
		t.Fatal(err)
	}
	m, err := New(c, recipe, 1)
	if err != nil {
		t.Fatal(err)
	}
	hash, writer := sha256.New(), m.Writer(0, 1)
	var r corpus.Record
	var line []byte
	add := func(v corpus.Version) {
		c.Fill(&r, v)
		line = c.AppendJSON(line[:0], &r)
		hash.Write(line)
	}
	for number, a := range c.Members {
		for i := range int64(100) {
			add(corpus.Version{Key: corpus.Key{Archive: number, Index: uint64(a.Size * i / 100)}})
		}
	}
	for n := range 2000 {
		hash.Write(m.Query(uint64(n)).AppendJSON(nil, ""))
		write := writer.Next((corpus.Present + int64(n)) * 1e6)
		fmt.Fprint(hash, write.Delete)
		for _, v := range write.Versions {
			add(v)
		}
	}
	return fmt.Sprintf("%.8x", hash.Sum(nil))
}

// Published figures were measured on these. Other traffic needs a new name.
func TestYardsticksAreFrozen(t *testing.T) {
	for name, want := range map[[2]string]string{
		{corpus.Field, corpus.Field}:       "320f91c3667a1aa7",
		{corpus.Standard, corpus.Standard}: "5aa2114ba96227df",
		{corpus.Field, "survey"}:           "1794e98c555c2fe2",
		{corpus.Field, "holdout"}:          "89280c4c2d4f2160",
	} {
		if got := fingerprint(t, name[0], name[1]); got != want {
			t.Errorf("%s has the fingerprint %s, want %s", name, got, want)
		}
	}
}
