package query

import (
	"strings"
	"testing"

	"tidewater/internal/model/record"
	"tidewater/internal/model/words"
)

func stemmed(text string) (*Query, error) { return (&Reading{Stem: words.English}).Parse(text) }

func TestStemmed(t *testing.T) {
	r := &record.Record{Text: "oil spills flooded marshes\nstudies 2020"}
	for text, want := range map[string]bool{
		"spill": true, "flooding AND study": true, "oiled spill floods marsh": true, "study 2020": true, "spi*": true, `"oiled spi* floods"`: true, "marsh-spi*": false,
		"spill oil": false, "marsh study": false, "oil flood": false, "oil -spilled": false, "oil -(spill flood)": false, "spilling*": false,
	} {
		q, err := stemmed(text)
		if err == nil {
			q, err = new(Decoder).Decode(q.Append(nil))
		}
		if err != nil || q.Match(r) != want {
			t.Errorf("%s is %v, %v; want a match: %v", text, q, err, want)
		}
	}
}

func TestStemmedKeepsToTheLimitsOfPeers(t *testing.T) {
	q, _ := stemmed(strings.Repeat("a, b AND (", MaxNesting) + "a, b AND oil-spill-wa*" + strings.Repeat(")", MaxNesting))
	if _, err := new(Decoder).Decode(All(q, AnyID("x")).Append(nil)); err != nil {
		t.Error(err)
	}
	if _, err := stemmed(strings.Repeat("flood ", MaxWords/2)); err == nil {
		t.Error("too many forms were taken")
	}
	if _, err := new(Decoder).Decode((&Query{Op: Sequence, Kids: []*Query{All(), All()}}).Append(nil)); err == nil {
		t.Error("a sequence of other things than words was taken")
	}
}
