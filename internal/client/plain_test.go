package client

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
)

// meant is a typed search, with the titles that its writer means it to find.
type meant struct {
	text    string
	finds   func(title []string) bool
	foreign bool // it has a spelling that the manual lacks, and so may be refused
}

var vocabulary = []string{"oil", "co2", "2021", "ewa"}

func drawMeant(r *rand.Rand, depth int) meant {
	foreign := false
	spell := func(ours, others []string) string {
		if r.IntN(6) == 0 {
			foreign, ours = true, others
		}
		return ours[r.IntN(len(ours))]
	}
	if depth == 0 {
		word := vocabulary[r.IntN(len(vocabulary))]
		form := spell([]string{"W", "W", `"W"`, "“W”", "#W", "W*", "#W*"}, []string{"'W", "‘W", "W!", "+W", "«W»", "kind:W", `kind:"W"`, "kind:(W)", `kind: "W"`, `kind="W"`})
		return meant{strings.ReplaceAll(form, "W", word), func(title []string) bool { return slices.Contains(title, word) }, foreign}
	}
	operand := func() meant {
		below := r.IntN(depth)
		m := drawMeant(r, below)
		if below > 0 {
			m.text = "(" + m.text + ")"
		}
		foreign = foreign || m.foreign
		return m
	}
	a, op := operand(), r.IntN(3)
	if op == 0 {
		sign := spell([]string{"NOT ", "-", "–", "−", "—"}, []string{"!", "! ", "- ", "– ", "¬", "！", "~", `\`, "+-", "!= "})
		return meant{sign + a.text, func(title []string) bool { return !a.finds(title) }, foreign}
	}
	b := operand()
	if op == 1 {
		sign := spell([]string{" ", " AND "}, []string{" & ", " && ", " + "})
		return meant{a.text + sign + b.text, func(title []string) bool { return a.finds(title) && b.finds(title) }, foreign}
	}
	sign := spell([]string{" OR ", ",", ", "}, []string{" | ", "||", " / ", " ; ", "，", " ∨ "})
	return meant{a.text + sign + b.text, func(title []string) bool { return a.finds(title) || b.finds(title) }, foreign}
}

func TestEverySignIsObeyedOrRefused(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 3000 {
		m := drawMeant(r, 1+r.IntN(3))
		q, err := PlainWords(m.text)
		var parsed *query.Query
		if err == nil {
			parsed, err = query.ParseText(q)
		}
		if err != nil {
			if !m.foreign {
				t.Fatalf("%s is refused: %v", m.text, err)
			}
			continue
		}
		for set := range 1 << len(vocabulary) {
			var title []string
			for i, word := range vocabulary {
				if set>>i&1 == 1 {
					title = append(title, word)
				}
			}
			rec, err := record.Parse([]byte(`{"type":"Feature","id":"a","geometry":null,"properties":{"datetime":"2020-01-01T00:00:00Z","title":"` + strings.Join(title, " ") + `"}}`))
			if err != nil {
				t.Fatal(err)
			}
			if parsed.Match(rec) != m.finds(title) {
				t.Fatalf("%s is read as %v, which is wrong for the title %q", m.text, parsed, title)
			}
		}
	}
}

func TestSignsWithinAndAcrossTerms(t *testing.T) {
	for typed, want := range map[string]string{
		"co2,2021 covid-19,2020 US$12,000": `"co2","2021" "covid-19","2020" "US$12,000"`,
		"12,000* wreck! C++ St.(north)":    `12.000* "wreck!" "C++" "St."("north")`,
		`'Ewa Hawai'i pre- "a: (b) !c"`:    `"'Ewa" "Hawai'i" "pre-" "a: (b) !c"`,
	} {
		if got, err := PlainWords(typed); got != want || err != nil {
			t.Errorf("%s gives %s, %v; want %s", typed, got, err, want)
		}
	}
	for _, typed := range []string{"sp%ll", "spill!oil", "spill!(oil)", "spill-(oil)", "oil;gas", "--oil", "NOT kind: oil", "spill NOT 'crude oil'", "kind：oil"} {
		if got, err := PlainWords(typed); err == nil {
			t.Errorf("%s gives %s, want an error", typed, got)
		}
	}
}
