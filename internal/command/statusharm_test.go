package command

import (
	"fmt"
	"strings"
	"testing"

	"tidewater/internal/model/schema"
)

func TestStatusNamesTheWorstFirstAndOnlyAFew(t *testing.T) {
	var network schema.Network
	for i := range 8 {
		harm := schema.Harm{MissingFrom: uint64(i), MissingShare: float64(i) / 8}
		if spare := 2 - i; spare >= -1 {
			harm.Witnesses = &schema.Witnesses{Off: []string{"x", "y"}, Spare: spare}
		}
		network.Members = append(network.Members, schema.Member{Archive: fmt.Sprint("a", i), Harm: harm})
	}
	var out strings.Builder
	printHarm(&out, network)
	want := "Most often missing from this node's searches in the last day: " +
		"a7 from 7 (87.5%), a6 from 6 (75.0%), a5 from 5 (62.5%), a4 from 4 (50.0%), a3 from 3 (37.5%), and 2 more.\n" +
		"a3 has too few witnesses to take writes. These are off: x, y.\n" +
		"a2 stops taking writes if one more of its witnesses goes. These are off: x, y.\n"
	if out.String() != want {
		t.Errorf("got\n%swant\n%s", &out, want)
	}
}
