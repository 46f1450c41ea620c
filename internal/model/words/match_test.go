package words

import (
	"strings"
	"testing"
)

func TestAPhraseTakesLinearWorkInAWordOfManyParts(t *testing.T) {
	text := string(Append(nil, strings.Repeat("a'", 20_000)+"a b"))
	for _, phrase := range [][]string{{"a", "b"}, {"a", "a"}, {"a", "a", "b"}} {
		units := 0
		if !HasPhrase(text, phrase, func(n int) bool { units += n; return false }) || units > len(phrase)*len(text) {
			t.Errorf("%q was not found, or took %d units in %d bytes", phrase, units, len(text))
		}
	}
}
