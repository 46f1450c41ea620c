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
		if rng.IntN(3) == 0 {
			n := new(big.Int).Lsh(big.NewInt([]int64{16, 17, 32}[rng.IntN(3)]), 59) // 2⁶³, the edge of a bin, and 2⁶⁴
			if n.Add(n, big.NewInt(rng.Int64N(6001)-3000)); n.IsUint64() {
				return n.String(), new(big.Float).SetInt(n)
			}
			f, _ := new(big.Float).SetInt(n).Float64()
			return n.String(), big.NewFloat(f)
		}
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

// Stored censuses, and those of other releases, were made of the nearest float64.
func TestAnUnsignedNumberIsInTheBinOfItsNearestFloat(t *testing.T) {
	for _, text := range []string{"9223372036854775808", "9799832789158199295", "+9799832789158199297", "18446744073709551615"} {
		f, _ := strconv.ParseFloat(text, 64)
		v := OfNumber(text)
		test := Test{Edges: []Value{v, v.Next()}}
		if bin := uint32((math.Float64bits(f) | signBit) >> 48); !test.Touches(binStart(Number, bin), binEnd(Number, bin)) || !test.NeedsUnsigned() {
			t.Errorf("%s is %x, and its bin %x", text, v, bin)
		}
	}
	for _, text := range []string{"9223372036854775807", "18446744073709555712", "-1e19"} {
		if v := OfNumber(text); (&Test{Edges: []Value{v, v.Next()}}).NeedsUnsigned() {
			t.Errorf("%s is taken for unsigned", text)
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
