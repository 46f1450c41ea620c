package geo

import (
	"encoding/json"
	"math"
	"slices"
	"strings"
	"testing"
)

func FuzzNumbers(f *testing.F) {
	for _, text := range []string{"[-76.300001,37.1]", "[-0,0.0]", "[ 1 , 2e1 ]", "[0.1234567890123456,179.999999999999]", "[1,[2]]", `[1,"2"]`, "[]", "[[1,2]]"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if !json.Valid([]byte(text)) || strings.TrimSpace(text) != text || strings.Contains(text, "null") {
			return
		}
		var want []float64
		if json.Unmarshal([]byte(text), &want) != nil {
			want = nil
		}
		got := make([]float64, len(text))
		got = got[:numbers(text, got)]
		if !slices.EqualFunc(got, want, func(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) }) {
			t.Errorf("%s: got %v, not %v", text, got, want)
		}
	})
}
