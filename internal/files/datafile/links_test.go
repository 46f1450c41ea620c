package datafile

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"tidewater/internal/base/vfs"
	"tidewater/internal/files/remote"
)

func TestRelativeLinksLeadWhereTheyDidFromTheirPage(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		own, next := `{"rel":"self","href":"i/i.json"}`, ""
		if r.URL.Path == "/a/items" {
			own, next = "", `{"rel":"next","href":"../b/items"}`
		}
		fmt.Fprintf(w, `{"type":"FeatureCollection","links":[%s],"features":[
			{"type":"Feature","properties":{"date":"2020"},"assets":{"x":{"href":"./x.tif"},"y":{"href":"s3://b/y"}},"links":[%s]}]}`, next, own)
	}))
	defer server.Close()
	file, err := vfs.ScratchFileIn(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	fetched, err := remote.Web(t.Context(), file, server.URL+"/a/items?key=secret")
	if err != nil {
		t.Fatal(err)
	}
	im, err := OpenCopy(t.Context(), file, Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer im.Close()
	im.Fetched = fetched
	var got strings.Builder
	_, err = im.Run(t.Context(), Output{
		Writers: 1, Progress: func(int64) {}, Reject: func(bad BadRow) { t.Error(bad) },
		Write: func(_ context.Context, lines []byte) error {
			for line := range strings.Lines(strings.ReplaceAll(string(lines), server.URL, "SITE")) {
				got.WriteString(gjson.Get(line, "[assets.x.href,assets.y.href,links.0.href]").Raw)
			}
			return nil
		},
	})
	if want := `["SITE/a/x.tif","s3://b/y"]["SITE/b/i/x.tif","s3://b/y","SITE/b/i/i.json"]`; got.String() != want || err != nil {
		t.Errorf("got %s, %v", &got, err)
	}
}
