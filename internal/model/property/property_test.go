package property

import (
	"math"
	"math/big"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

func TestNumbersKeepTheirOrder(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	number := func() (string, *big.Float) {
		if rng.IntN(2) == 0 {
			n := []int64{0, 1 << 53, -1 << 60, math.MaxInt64 - 2000, math.MinInt64 + 2000}[rng.IntN(5)] + rng.Int64N(4001) - 2000
			return strconv.FormatInt(n, 10), new(big.Float).SetInt64(n)
		}
		f := float64(rng.IntN(41)-20) * math.Pow(2, float64(rng.IntN(140)-70))
		return strconv.FormatFloat(f, 'e', -1, 64), big.NewFloat(f)
	}
	for range 100_000 {
		a, x := number()
		b, y := number()
		if got := strings.Compare(string(OfNumber(a)), string(OfNumber(b))); got != x.Cmp(y) {
			t.Fatalf("%s against %s gives %d", a, b, got)
		}
		if f, exact := x.Float64(); exact == big.Exact && OfNumber(a).Float() != f {
			t.Fatalf("%s comes back as %v", a, OfNumber(a).Float())
		}
	}
}

func TestPatternsAgreeWithRegularExpressions(t *testing.T) {
	rng := rand.New(rand.NewPCG(2, 1))
	symbols := [][2]string{{"a", "a"}, {"é", "é"}, {`\%`, "%"}, {`\\`, `\\`}, {"_", "."}, {"%", ".*"}, {"%", ".*"}}
	for range 20_000 {
		var like, expression, text string
		for range rng.IntN(6) {
			s := symbols[rng.IntN(len(symbols))]
			like, expression = like+s[0], expression+s[1]
		}
		for range rng.IntN(6) {
			text += []string{"a", "a", "é", "%", `\`}[rng.IntN(5)]
		}
		p, want := NewPattern(like), regexp.MustCompile("^"+expression+"$").MatchString(text)
		edges, exact := p.Edges()
		if within := (&Test{Edges: edges}).Has(OfText(text)); p.Match(text, nil) != want || want && !within || exact && within != want {
			t.Fatalf("%q LIKE %q: got %v, want %v; within its edges: %v", text, like, p.Match(text, nil), want, within)
		}
	}
}
