package record

import (
	"strings"
	"testing"

	"github.com/tidwall/gjson"
)

// stored makes a body as earlier releases stored it.
func stored(links, assets, members, properties string) string {
	body := `{"geometry":null,` + with(members, properties)[1:]
	if links+assets != "" {
		body = `{"links":[` + links + `],"assets":{` + assets + `},` + body[1:]
	}
	return body
}

var flawed = []struct{ body, cause, path, served string }{
	{stored("", `"a":"x.jpg"`, "", noon), `asset "a"`, "assets.a", `{"href":"x.jpg"}`},
	{stored("", `"a":null`, "", noon), `asset "a"`, "assets.a", `{"href":"about:blank","value":null}`},
	{stored("", `"z":{"href":"z"},"a":{"title":"t"}`, "", noon), `asset "a" needs`, "assets.a", `{"title":"t","href":"about:blank"}`},
	{stored("", `"a":{"href":7}`, "", noon), "href", "assets.a", `{"href":"about:blank","value":7}`},
	{stored(`{}`, "", "", noon), "href", "links.4", `{"href":"about:blank","rel":"related"}`},
	{stored(`{"href":"x","rel":[]}`, "", "", noon), "rel", "links.4", `{"href":"x","rel":"related"}`},
	{stored(`{"rel":"via","href":"http://[x/"}`, "", "", noon), "href", "links.4.value", `"http://[x/"`},
	{stored("", "", `"stac_extensions":"eo",`, noon), "stac_extensions", "stac_extensions", `["eo"]`},
	{stored("", "", `"stac\u005fextensions":[1,"eo"],`, noon), "stac_extensions", "stac_extensions", `["eo"]`},
	{stored("", "", "", `"datetime":"2016-12-31T23:59:60Z"`), "leap second", "properties.datetime", `"2016-12-31T23:59:59.999999Z"`},
	{stored("", "", "", noon+`,"end_datetime":"0000-12-31T23:30:00-01:00"`), "end_datetime", "properties.end_datetime", `"0001-01-01T00:30:00Z"`},
	{stored("", "", `"s":"\\\ud83d\ud83d\ude00\udc00",`, noon), "surrogate", "s", `"\\\ufffd\ud83d\ude00\ufffd"`},
	{stored("", "", `"o":{"\uD800":1},`, noon), "surrogate", "o", `{"\ufffd":1}`},
	{stored("", "", `"n":[-1E+400,1e-400],`, noon), "1E+400", "n", `[-1.7976931348623157e+308,1e-400]`},
	{stored("", "", "", noon+`,"n":`+strings.Repeat("9", 309)), "too large", "properties.n", `1.7976931348623157e+308`},
	{stored("", "", `"d":`+strings.Repeat(`{"d":`, 27)+`[{"s":"]"},1]`+strings.Repeat("}", 27)+",", noon), "nests", strings.Repeat("d.", 27) + "d", `"[{\"s\":\"]\"},1]"`},
	{stored("", `"a":1e400`, "", noon), "asset", "assets.a.value", `1.7976931348623157e+308`},
}

func TestAFlawIsRefusedWhenNewAndMendedWhenStored(t *testing.T) {
	for _, c := range flawed {
		if _, err := Parse([]byte(c.body)); err == nil || !strings.Contains(err.Error(), c.cause) {
			t.Errorf("writing %s: got %v, want %q", c.body, err, c.cause)
		}
		r, err := ParseStored([]byte(c.body))
		if err != nil || !sendable(r.JSON) {
			t.Fatalf("stored %s: %v", c.body, err)
		}
		item := AppendItem(nil, r.JSON, "harbor", r.ID, "http://node")
		if got := gjson.GetBytes(item, c.path).Raw; got != c.served {
			t.Errorf("%s is served with %s, want %s", c.body, got, c.served)
		}
		if _, err := Parse(item); err != nil {
			t.Errorf("%s, as served, cannot be written back: %v", item, err)
		}
	}
}

func TestWhatOnlyLooksLikeAFlawIsKept(t *testing.T) {
	body := stored(`{"rel":"via","href":"http://[::1]/a[0]"}`, `"a":{"href":"a b.tif"}`, `"stac_extensions":null,`,
		noon+`,"s":"\\ud800 \"1e400 \ud83d\ude00 23:59:60","n":1e308,"t":true,"at":"2016-12-31T23:59:60Z"`)
	if r := parse(t, body); len(r.JSON) != len(body) || string(Mended(r.JSON)) != string(r.JSON) {
		t.Errorf("got %s", Mended(r.JSON))
	}
}

func TestRelativeLinksKeepTheirMeaning(t *testing.T) {
	for _, c := range [][3]string{
		{"https://h.org/c/2020/a.json?sig=1", "./a b%20.tif?v=2", "https://h.org/c/2020/a b%20.tif?v=2"},
		{"s3://bucket/c/2020/a.json", "../thumbs/", "s3://bucket/c/thumbs/"},
		{"https://h.org/collections/c/items/a", "/a.tif", "https://h.org/a.tif"},
		{"https://h.org", "a.tif", "https://h.org/a.tif"},
		{"https://h.org/a.json", "//cdn.org/a.tif", "https://cdn.org/a.tif"},
		{"/data/c/a.json", "a.tif", "/data/c/a.tif"},
		{"https://h.org/a.json", "ftp://f.org/../a", "ftp://f.org/../a"},
		{"./a.json", "a.tif", "a.tif"},
	} {
		r := parse(t, stored(`{"rel":"via","href":"`+c[1]+`"},{"rel":"self","href":"`+c[0]+`"}`, `"a":{"href":"`+c[1]+`"}`, "", noon))
		writtenBack := parse(t, string(AppendItem(nil, r.JSON, "harbor", r.ID, "http://node")))
		for _, got := range gjson.GetManyBytes(writtenBack.JSON, "assets.a.href", "links.0.href") {
			if got.Str != c[2] {
				t.Errorf("%s beside %s became %s", c[1], c[0], got.Str)
			}
		}
	}
}

func TestEveryBoxAcrossTheAntimeridianNeedsASplitGeometry(t *testing.T) {
	const long, split = `"type":"LineString","coordinates":[[179,0],[-179,1]]`, `"type":"MultiLineString","coordinates":[[[179,0],[180,0]],[[-180,0],[-179,1]]]`
	for _, box := range []string{"[179,0,-179,1]", "[179,0,-5,-179,1,5]", "[179,0,181,1]", "[-181,0,-179,1]"} {
		for _, members := range []string{`"geometry":{SHAPE},"bbox":` + box + ",", `"geometry":{SHAPE,"bbox":` + box + "},"} {
			parse(t, with(strings.Replace(members, "SHAPE", split, 1), noon))
			if _, err := Parse([]byte(with(strings.Replace(members, "SHAPE", long, 1), noon))); err == nil {
				t.Errorf("%s passes the long way round", members)
			}
		}
	}
	parse(t, with(`"geometry":{`+long+`},"bbox":[-180.001,0,180.001,1],`, noon))
}

// Whatever a member sends as a body is served as JSON without flaws.
func FuzzMended(f *testing.F) {
	for _, c := range flawed {
		f.Add([]byte(c.body))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		if !sendable(body) {
			return
		}
		mended := Mended(body)
		if decode(t, mended); tokenFlaws(mended) != nil || memberFlaws(mended) != nil {
			t.Fatalf("%s is served as %s", body, mended)
		}
	})
}

func BenchmarkAppendItem(b *testing.B) {
	body, item := parse(b, example).JSON, []byte(nil)
	for b.Loop() {
		item = AppendItem(item[:0], body, "harbor", "r-17", "http://node")
	}
}
