// Package querytest gives tests a page in every order, and records with every kind of value that one can go by.
package querytest

import (
	"fmt"
	"math/rand/v2"
	"strings"

	"tidewater/internal/model/geo"
	"tidewater/internal/model/query"
)

// kinds makes a value for each property. Most of the large numbers differ only in digits that a rank lacks.
var kinds = []struct {
	name string
	make func(*rand.Rand) any
}{
	{"small", func(r *rand.Rand) any { return r.IntN(5) }},
	{"real", func(r *rand.Rand) any { return float64(r.IntN(1e4)-5e3) / 8 }},
	{"serial", func(r *rand.Rand) any { return 1_700_000_000_000_000_000 + r.Int64N(900) }},
	{"negative", func(r *rand.Rand) any { return -9_000_000_000_000_000_000 - r.Int64N(3000) }},
	{"unsigned", func(r *rand.Rand) any { return 1<<64 - 1 - r.Uint64N(5000) }},
	{"moment", func(r *rand.Rand) any { return fmt.Sprintf(`"%d-03-01T00:00:%02dZ"`, 1960+r.IntN(20), r.IntN(60)) }},
	{"list", func(r *rand.Rand) any { return fmt.Sprintf("[%d,%d]", 1<<60+r.Int64N(500), 1<<60+r.Int64N(500)) }},
	{"mixed", func(r *rand.Rand) any { return []any{"null", `"text"`, true, 0.5, 1<<53 + r.Int64N(9)}[r.IntN(5)] }},
}

// Properties returns members of a JSON object, each followed by a comma: one with each kind of value.
func Properties(r *rand.Rand) string {
	var members strings.Builder
	for _, k := range kinds {
		fmt.Fprintf(&members, "%q:%v,", k.name, k.make(r))
	}
	return members.String()
}

// EveryOrder returns a page like p in each order, and by each of the Properties. Only that by relevance keeps p's weights.
func EveryOrder(p query.Page) (pages []query.Page) {
	add := func(order query.Order, by *query.Basis) {
		p.Order, p.By = order, by
		pages = append(pages, p)
	}
	add(query.Relevance, nil)
	p.Weights = query.Weights{}
	add(query.Newest, nil)
	add(query.Oldest, nil)
	add(query.Nearest, &query.Basis{Near: geo.Origin{Lon: 20, Lat: 20}})
	for _, k := range kinds {
		add(query.Greatest, &query.Basis{Property: k.name})
		add(query.Least, &query.Basis{Property: k.name})
	}
	return pages
}
