package api

import (
	"strings"
	"testing"
)

func TestCollectionsMeetTheConditionsOfASearch(t *testing.T) {
	f := start(t)
	const others = "a0001,a0002,a0003,a0004" // whose extents are not known
	for conditions, want := range map[string]string{
		"q=a0002,a0004":                    "a0002,a0004",
		"q=nobody":                         "",
		"q=every+archive":                  "all",
		"q=record&stem=true&ids=a0001":     "a0001",
		"bbox=3,4,9,9":                     "all,a0000," + others,
		"bbox=4,4,9,9":                     others,
		"bbox=170,0,2,3":                   "all,a0000," + others,
		"datetime=2001-01-01T00:00:00Z/..": others,
		"datetime=../2001-01-01T00:00:00Z": "all,a0000," + others,
		"filter=title='a0003'&sortby=id":   "a0003",
		"collections=a0001,a0003&q=-a0001": "a0003",
	} {
		var names []string
		for next := "/collections?limit=2&" + conditions; next != ""; {
			page := f.call(200, "GET "+next, "")
			for _, id := range page.Get("collections.#.id").Array() {
				names = append(names, id.Str)
			}
			next = page.Get(`links.#(rel=="next").href`).Str
		}
		if got := strings.Join(names, ","); got != want {
			t.Errorf("%s gives %q, want %q", conditions, got, want)
		}
	}
	for _, bad := range []string{"bbox=1,2,3", "datetime=soon", "q=(a", "sortby=-id", "sortby=title"} {
		f.call(400, "GET /collections?"+bad, "")
	}
}

func TestGDALFindsItsLayerWhateverTheAddressSearchesFor(t *testing.T) {
	f := start(t)
	for _, agent := range []string{"", "GDAL/3.13.3", "Mozilla/5.0 QGIS/34000"} {
		f.want(f.call(200, "GET /collections?q=erosion&sortby=-datetime", "", "User-Agent", agent, "Accept", jsonType), "numberReturned", "6")
	}
	f.want(f.call(200, "GET /collections?q=erosion", "", "User-Agent", "", "Accept", jsonType, "Accept-Encoding", "identity"), "numberReturned", "0")
}

func TestGDALGetsListsAsText(t *testing.T) {
	f := start(t)
	f.call(200, bulk, strings.Replace(feature(1), `"properties":{`, `"properties":{"a":[1.5,2],"n":3,"b":["\"",[true]],`, 1))
	const path = "features.0.properties.[a,n,instruments.#,b]"
	f.want(f.call(200, "GET /search", "", "Accept", geoJSONType+", "+jsonType, "User-Agent", "GDAL/3.13.3"), path, `["[1.5,2]",3,1,"[\"\\\"\",[true]]"]`)
	f.want(f.call(200, "GET /search", ""), path, `[[1.5,2],3,1,["\"",[true]]]`)
}
