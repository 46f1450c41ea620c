package remote

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
)

const noLongerShows = "%s: this known bug no longer shows, so make it an ordinary test"

func TestKnownPagesThatFailARead(t *testing.T) {
	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, page("a", `"href":"http://`+r.FormValue("from")+`/second"`))
	}))
	defer other.Close()
	for name, first := range map[string]http.HandlerFunc{
		"a first page that is hung up on is not tried again": func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"JSON that is cut cleanly is not tried again":        func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `[{"id":`) },
		"a page on another server links back": func(w http.ResponseWriter, r *http.Request) {
			http.Redirect(w, r, other.URL+"?from="+r.Host, http.StatusFound)
		},
	} {
		var asked atomic.Bool
		text, _, _ := fetched(t, func(w http.ResponseWriter, r *http.Request) {
			if asked.Swap(true) {
				fmt.Fprint(w, page("reached", `"href":null`))
			} else {
				first(w, r)
			}
		})
		if strings.Contains(text, "reached") {
			t.Errorf(noLongerShows, name)
		}
	}
}
