package datafile

import (
	"testing"

	"github.com/tidwall/gjson"
)

func TestAColumnOfWebAddressesBecomesAssets(t *testing.T) {
	const photo = `{"photo":{"href":"https://example.org/a.jpg"}}`
	for text, want := range map[string]string{
		"id,date,photo\nhttp://example.org/1,2020-01-01,https://example.org/a.jpg\n":                          photo,
		`{"type":"Feature","properties":{"date":"2020-01-01","photo":"https://example.org/a.jpg"}}`:           photo,
		`{"type":"Feature","assets":{},"properties":{"date":"2020-01-01","photo":"https://example.org/a"}}`:   "{}",
		"date,a,b,c,d\n2020-01-01,http://a.org|http://b.org,http://u:p@a.org,http://a.org is down,http://[\n": "",
	} {
		if r := load(t, text, Options{}); len(r.records) != 1 || gjson.Get(r.records[0], "assets").Raw != want {
			t.Errorf("%s gives %+v; want the assets %s", text, r, want)
		}
	}
}
