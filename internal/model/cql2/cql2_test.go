package cql2

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
)

var records = func() (all []*record.Record) {
	for _, line := range [][3]string{
		{"a", `[1,1]`, `"datetime":"2020-01-01T10:00:00Z","mag":4.5,"type":"Wreck","ok":true,"seen":"2021-03-04","n":9007199254740993,"keywords":["Oil"]`},
		{"b", `[5,5]`, `"datetime":"2020-01-02T00:00:00Z","mag":1,"type":"O'Neil 50%","ok":false,"seen":"2021-03-04T23:30:00-02:00","n":9007199254740992`},
		{"c", ``, `"datetime":"2021-06-01T00:00:00Z","mag":null,"type":"Straße","two words":-0.0,"list":[1,7,"x"],"at":{"depth":-3},"note":"a\nb\t\u0007\b\u000b\f\r"`},
		{"d", `[9,9]`, `"start_datetime":"2019-01-01T00:00:00Z","end_datetime":"2022-01-01T00:00:00Z","mag":"strong","list":[],"id":"own","year":"2022","km":".5","code":"1E5","note":"a\\nb\\z","type":"a\\b"`},
	} {
		geometry := "null"
		if line[1] != "" {
			geometry = `{"type":"Point","coordinates":` + line[1] + `}`
		}
		r, err := record.Parse(fmt.Appendf(nil, `{"type":"Feature","id":%q,"geometry":%s,"properties":{%s}}`, line[0], geometry, line[2]))
		if err != nil {
			panic(err)
		}
		all = append(all, r)
	}
	return all
}()

func matching(q *query.Query) (ids string) {
	for _, r := range records {
		if q.In("home").Match(r) {
			ids += r.ID
		}
	}
	return ids
}

// Each filter has the records of which it is TRUE, and those of which it is FALSE. Of the rest it is NULL.
var filters = []struct{ text, json, holds, fails string }{
	{`mag > 4`, `{"op":">","args":[{"property":"mag"},4]}`, "a", "b"},
	{`4.5 <= properties.mag`, `{"args":[4.5,{"property":"properties.mag"}],"op":"<="}`, "a", "b"},
	{`mag <> 1.0`, `{"op":"<>","args":[{"property":"mag"},1e0]}`, "a", "b"},
	{`mag>=-1e3 and mag<+4.5`, ``, "b", "a"},
	{`mag = 'strong'`, ``, "d", ""},
	{`mag IS NULL`, `{"op":"isNull","args":[{"property":"mag"}]}`, "c", "abd"},
	{`nothing is not null`, `{"op":"not","args":[{"op":"isNull","args":{"property":"nothing"}}]}`, "", "abcd"},
	{`mag > 4 OR id = 'c'`, ``, "ac", "b"},
	{`mag > 4 AND id <> 'c'`, ``, "a", "bc"},
	{`id = 'a' OR id = 'b' AND NOT NOT mag < 0`, ``, "a", "bcd"},
	{`mag BETWEEN 1 AND 4 AND ok = false`, `{"op":"between","args":[{"property":"mag"},1,4]}`, "b", "a"},
	{`mag NOT BETWEEN 5 AND 1`, ``, "ab", ""},
	{`mag IN (1, 2, 'strong')`, `{"op":"in","args":[{"property":"mag"},[1,2,"strong"]]}`, "bd", ""},
	{`mag = 1 OR mag = 2 OR mag = 'strong'`, ``, "bd", ""},
	{`list IN (8, 'y')`, ``, "", "c"},
	{`type NOT IN ('Wreck', 'O''Neil 50%')`, ``, "cd", "ab"},
	{`type = 'O\'Neil 50%'`, ``, "b", "acd"},
	{`type = 'a\\b' AND type LIKE '_\\%'`, `{"op":"=","args":[{"property":"type"},"a\\b"]}`, "d", "abc"},
	{`type LIKE '%\%'`, `{"op":"like","args":[{"property":"type"},"%\\%"]}`, "b", "acd"},
	{`note = 'a\nb\t\a\b\v\f\r'`, `{"op":"=","args":[{"property":"note"},"a\nb\t\u0007\b\u000b\f\r"]}`, "c", "d"},
	{`note LIKE '%\n%'`, `{"op":"like","args":[{"property":"note"},"%\n%"]}`, "c", "d"},
	{`note IN ('a\\nb\z') AND note LIKE '_\\n%'`, ``, "d", "c"},
	{`type LIKE 'Stra_e'`, ``, "c", "abd"},
	{`type LIKE 'w%'`, ``, "", "abcd"},
	{`CASEI(type) LIKE casei('w%')`, ``, "a", "bcd"},
	{`type ILIKE '%REC_'`, ``, "a", "bcd"},
	{`CASEI(type) IN (CASEI('STRASSE'), 'wreck')`, `{"op":"in","args":[{"op":"casei","args":[{"property":"type"}]},[{"op":"casei","args":["STRASSE"]},"wreck"]]}`, "ac", "bd"},
	{`year > 2020 AND year = '2022' AND km < 1 AND km <> '0.5'`, ``, "d", ""},
	{`code > 1`, ``, "", ""},
	{`ok = TRUE`, ``, "a", "b"},
	{`n = 9007199254740993`, ``, "a", "b"},
	{`"two words" = 0`, ``, "c", ""},
	{`list = 7 AND list = 'x' AND at.depth < -2`, ``, "c", ""},
	{`list IS NULL OR at IS NULL AND list = 1`, ``, "ab", "c"},
	{`keywords = 'Oil'`, ``, "a", ""},
	{`keywords = 'oil'`, ``, "", "a"},
	{`seen = DATE('2021-03-05')`, `{"op":"=","args":[{"property":"seen"},{"date":"2021-03-05"}]}`, "b", "a"},
	{`seen <= TIMESTAMP('2021-03-04T00:00:00.000Z')`, `{"op":"<=","args":[{"property":"seen"},{"timestamp":"2021-03-04T00:00:00Z"}]}`, "a", "b"},
	{`datetime > DATE('2020-01-01')`, ``, "bc", "a"},
	{`datetime <= '2020-01-01T11:00:00+01:00'`, ``, "a", "bc"},
	{`datetime IS NULL AND start_datetime < '2020-01-01'`, ``, "d", "abc"},
	{`T_INTERSECTS(datetime, INTERVAL('2020-01-02', '..'))`, `{"op":"t_intersects","args":[{"property":"datetime"},{"interval":["2020-01-02T00:00:00Z",".."]}]}`, "bc", "a"},
	{`id > 'b' AND properties.id = 'own'`, ``, "d", "ab"},
	{`id LIKE '_' AND id IS NOT NULL AND id IN ('a', 'z')`, ``, "a", "bcd"},
	{`id = 1`, ``, "", ""},
	{`collection = 'home' AND mag = 1 OR collection LIKE 'x%'`, ``, "b", "a"},
	{`S_INTERSECTS(geometry, BBOX(0, 0, 5, 5))`, `{"op":"s_intersects","args":[{"property":"geometry"},{"bbox":[0,0,5,5]}]}`, "ab", "d"},
	{`s_intersects(point z(9 9 1), geometry) OR mag = 1`, ``, "bd", "a"},
	{`S_INTERSECTS(geometry, GEOMETRYCOLLECTION(POLYGON((0 0, 3 0, 0 3, 0 0)), POINT(9 9)))`,
		`{"op":"s_intersects","args":[{"property":"geometry"},{"bbox":[1,1,9,9],"type":"MultiPoint","coordinates":[[1,1],[9,9]]}]}`, "ad", "b"},
	{`S_INTERSECTS(geometry, POLYGON((0 0 7, 3 0 7, 0 3, 0 0 -7)))`, ``, "a", "bd"},
	{`S_INTERSECTS(geometry, GEOMETRYCOLLECTION Z(POINTZ(+1 +1.), MULTIPOINT Z ((.5e+1 5 +2))))`, ``, "ab", "d"},
	{`geometry IS NULL`, ``, "c", "abd"},
	{`(1 = 1) AND true`, `true`, "abcd", ""},
}

func TestFiltersHaveThreeValues(t *testing.T) {
	for _, f := range filters {
		check := func(parse func(string) (*query.Query, error), text, want string) {
			q, err := parse(text)
			if err != nil {
				t.Errorf("%s: %v", text, err)
			} else if got := matching(sent(t, q)); got != want {
				t.Errorf("%s: matches %q, want %q", text, got, want)
			}
		}
		check(Text, f.text, f.holds)
		check(Text, "NOT ("+f.text+")", f.fails)
		if f.json != "" {
			check(JSON, f.json, f.holds)
			check(JSON, `{"op":"not","args":[`+f.json+`]}`, f.fails)
		}
	}
}

// sent returns q as a peer reads it.
func TestAnIDAndAnArchiveCompareLikeAnyString(t *testing.T) {
	for _, filter := range []string{
		"%s = 17", "%s <> 17", "%s IN (5, 17)", "%s IN ('x', 17)", "%s NOT IN ('x', 17)", "%s > 10", "%s = '17'", "NOT %s BETWEEN 6 AND 17.5",
		"%s >= DATE('2021-03-04')", "%s = 9926595690882924545", "CASEI(%s) = CASEI('ᏣᎳᎩ')",
	} {
		found := 0
		for _, text := range []string{"5", "17", "017", "17.0", "120", "x", "1e2", "2021-03-04", "9926595690882924545", "9926595690882924547", "Ꮳꮃꭹ"} {
			r, err := record.Parse(fmt.Appendf(nil, `{"type":"Feature","id":%q,"geometry":null,"properties":{"datetime":"2020-01-01T00:00:00Z","p":%[1]q}}`, text))
			if err != nil {
				t.Fatal(err)
			}
			matches := func(name string) bool {
				q, err := Text(fmt.Sprintf(filter, name))
				if err != nil {
					t.Fatal(err)
				}
				return !q.Excludes(text) && sent(t, q).In(text).Match(r)
			}
			if want := matches("p"); matches("id") != want || matches("collection") != want {
				t.Errorf("%s of %q: a property gives %v, the id %v and the archive %v", filter, text, want, matches("id"), matches("collection"))
			} else if want {
				found++
			}
		}
		if found == 0 || found > 1 && strings.Contains(filter, "545") {
			t.Errorf("%s finds %d", filter, found)
		}
	}
}

func sent(t *testing.T, q *query.Query) *query.Query {
	encoded := q.Append(nil)
	read, err := new(query.Decoder).Decode(encoded)
	if err != nil || !bytes.Equal(read.Append(nil), encoded) {
		t.Fatalf("a peer reads %v as %v, %v", q, read, err)
	}
	return read
}

func TestTheDraftThatGDALSends(t *testing.T) {
	for text, want := range map[string]string{
		`(seen > '2021-03-04T') AND (type ILIKE 'o''%')`: "b",
		`seen = '2021-03-05T01:30Z'`:                     "b",
		`datetime <= '2020-01-01T10:00:00Z'`:             "a",
		`NOT ((two words IS NULL))`:                      "c",
		`(type = 'a\b') OR (type = '(a b IS NULL)\')`:    "d",
	} {
		if q, err := DraftText(text); err != nil || matching(q) != want {
			t.Errorf("%s: got %v, %v; want %q", text, q, err, want)
		}
	}
}

func TestErrorsNameTheirCause(t *testing.T) {
	for text, want := range map[string]string{
		`mag >`:                                  "ends too soon",
		`mag > 4 AND`:                            "ends too soon",
		`mag == 4`:                               `from "= 4" on`,
		`mag + 1 > 4`:                            `from "+ 1 > 4" on`,
		`wave height > 4`:                        "double quotes",
		`type = wreck`:                           "single quotes",
		`type = "wreck"`:                         "single quotes",
		`type = 'wreck`:                          "never closed",
		`mag = NULL`:                             "IS NULL",
		`wreck`:                                  "not compared",
		`ACCENTI(a) = 'b'`:                       "not supported",
		`S_WITHIN(geometry, a)`:                  "not supported",
		`S_INTERSECTS(a, POINT(1 1))`:            "geometry",
		`S_INTERSECTS(geometry, POINT(1 91))`:    "91",
		`a = DATE('2021-02-30')`:                 "not a date",
		`datetime > 2020`:                        "DATE(",
		`S_INTERSECTS(geometry, POINT(1 2 x))`:   "geometry",
		`S_INTERSECTS(geometry, POINT(1 2 3 4))`: "geometry",
		`a LIKE 5`:                               "pattern",
		`a BETWEEN 1 AND 'b'`:                    "different types",
		strings.Repeat("(", 100_000):             "nests",
		strings.Repeat("NOT ", 100_000):          "more than",
		strings.Repeat("a=1 OR ", MaxComparisons) + "a=1":               "comparisons",
		"a IN (" + strings.Repeat("1,", MaxValues) + "1)":               "values",
		strings.Repeat("geometry IS NULL OR ", MaxGeometries+1) + "a=1": "geometry",
	} {
		if _, err := Text(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.40s: got %v, want an error with %q", text, err, want)
		}
	}
}

func TestPeersTakeTheLargestFilters(t *testing.T) {
	var values []string
	for i := range MaxValues {
		values = append(values, fmt.Sprintf("'%d'", i))
	}
	for _, text := range []string{
		strings.Repeat("a=1 OR b=1 AND (", MaxNesting) + "a=1 OR b=1 AND keywords<>'x'" + strings.Repeat(")", MaxNesting),
		"keywords IN (" + strings.Join(values, ",") + ")",
		strings.Repeat("NOT S_INTERSECTS(geometry, POINT(1 1)) OR ", MaxGeometries) + "a=1",
	} {
		q, err := Text(text)
		if err != nil {
			t.Fatalf("%.40s: %v", text, err)
		}
		sent(t, query.All(query.AnyID("x"), q))
	}
}

// fuzz checks that a filter that parses can be sent, and is never both TRUE and FALSE.
func fuzz(f *testing.F, read func(string) (node, error)) {
	f.Fuzz(func(t *testing.T, text string) {
		holds, err := parse(text, read)
		if err != nil {
			return
		}
		n, _ := read(text)
		fails, err := new(lowerer).where(n, false)
		if err != nil {
			t.Fatal(err)
		}
		if both := matching(query.All(sent(t, holds), sent(t, fails))); both != "" {
			t.Fatalf("both TRUE and FALSE of %q", both)
		}
		if holds.Excludes("home") && matching(holds) != "" {
			t.Fatal("it excludes an archive with matches")
		}
	})
}

func FuzzText(f *testing.F) {
	for _, filter := range filters {
		f.Add(filter.text)
	}
	fuzz(f, readText)
}

func FuzzJSON(f *testing.F) {
	for _, filter := range filters {
		f.Add(filter.json)
	}
	fuzz(f, readJSON)
}

func BenchmarkText(b *testing.B) {
	for b.Loop() {
		if _, err := Text(`mag > 4 AND type IN ('earthquake', 'quarry blast')`); err != nil {
			b.Fatal(err)
		}
	}
}
