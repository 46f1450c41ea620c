package property

import (
	"testing"

	"tidewater/internal/model/record"
)

func TestACensusOfTheLastReleaseRulesOutNoNumberBesideAString(t *testing.T) {
	r, err := record.Parse([]byte(`{"type":"Feature","id":"a","geometry":null,"properties":{"datetime":"2020-01-01T00:00:00Z","text":"x","n":1}}`))
	if err != nil {
		t.Fatal(err)
	}
	ours := CensusOf([]*record.Record{r}).Pack()
	theirs := append(Packed{Version}, ours[2:]...)
	unpacked, err := theirs.Unpack()
	if err != nil {
		t.Fatal(err)
	}
	for _, number := range []string{"-1e300", "0", "12.34", "1e300"} {
		v := OfNumber(number)
		equal := func(name string) *Sought { return Seek(&Test{Name: name, Edges: []Value{v, v.Next()}}) }
		if !ours.RulesOut(equal("text")) || !theirs.RulesOut(equal("n")) {
			t.Errorf("%s is not ruled out where it can be", number)
		}
		for _, p := range []Packed{theirs, unpacked.Pack()} {
			at, _ := v.Ordinal()
			if low, high, _ := p.Ordinals("text"); p.RulesOut(equal("text")) || at < low || at > high {
				t.Errorf("%x rules out or outranks %s", p, number)
			}
		}
	}
}
