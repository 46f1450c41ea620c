package geo

import (
	"math"
	"math/big"
)

// fraction is a share of a segment's length. Its bounds order nearly all fractions, and rationals only the rest.
type fraction struct {
	least, most float64
	compute     func() *big.Rat
	exact       *big.Rat // nil until it is needed
}

// fractionSlack is more than a few roundings can move a number that is at most 1.
const fractionSlack = 2e-15

// crossingOf returns where e crosses s, whose ends must lie strictly on either side of it.
func crossingOf(s, e segment) *fraction {
	a, doubtA := e.roughArea(s.a)
	b, doubtB := e.roughArea(s.b)
	a, b = math.Abs(a), math.Abs(b)
	share := func(a, b float64) float64 { return max(a, 0) / (max(a, 0) + max(b, 0)) }
	return &fraction{least: share(a-doubtA, b+doubtB) - fractionSlack, most: share(a+doubtA, b-doubtB) + fractionSlack, compute: func() *big.Rat {
		start, end := e.area(s.a), e.area(s.b)
		return start.Quo(start, end.Sub(start, end))
	}}
}

// fractionOf returns where v lies between start and end.
func fractionOf(v, start, end float64) *fraction {
	rough := (v - start) / (end - start)
	return &fraction{least: rough - fractionSlack, most: rough + fractionSlack, compute: func() *big.Rat {
		return new(big.Rat).Quo(minus(v, start), minus(end, start))
	}}
}

func (f *fraction) compare(o *fraction) int {
	switch {
	case f.most < o.least:
		return -1
	case o.most < f.least:
		return 1
	}
	return f.value().Cmp(o.value())
}

func (f *fraction) value() *big.Rat {
	if f.exact == nil {
		f.exact = f.compute()
	}
	return f.exact
}
