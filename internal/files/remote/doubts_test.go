package remote

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
)

func TestAnEmptyFirstPageFailsTheRead(t *testing.T) {
	for first, whole := range map[string]bool{"": false, " \r\n": false, "[]": true, `{"features":[]}`: true} {
		_, _, err := fetched(t, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/first" {
				fmt.Fprint(w, `[{"id":"b"}]`)
				return
			}
			w.Header().Set("Link", "<second>; rel=next")
			fmt.Fprint(w, first)
		})
		if (err == nil) != whole {
			t.Errorf("%q gave %v", first, err)
		}
	}
}

func TestEachRequestAsksPastCachesAndNamesNoReferer(t *testing.T) {
	_, got, err := fetched(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Cache-Control") != "no-cache" {
			t.Errorf("a cache may answer for %s", r.URL)
		}
		if r.Referer() != "" {
			t.Errorf("%s is told of %s", r.URL, r.Referer())
		}
		switch r.URL.Path {
		case "/first":
			http.Redirect(w, r, "/moved", http.StatusFound)
		case "/moved":
			fmt.Fprint(w, page("a", `"href":"second"`))
		default:
			fmt.Fprint(w, page("b", `"href":null`))
		}
	})
	if err != nil || got.Pages != 2 {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestARedirectMayRespellAQueryButNotShortenIt(t *testing.T) {
	for pair, want := range map[string]bool{
		"key=k ": true, "key=k key=": true, "all ": true, "site=a&site=b site=a": true, "key=k;lang=en ": true, "key=k;lang=en lang=en": true, "key=%zz ": true,
		"all all=": false, "a=&b=1 b=1": false, "a=1&a=1 a=1": false, "a=1&b=2& b=2&c=3&a=1": false, "key=k key=new": false, "a=1;b=2 a=1%3Bb%3D2": false,
		"time,lat&time>=2020 time%2Clat&time%3E%3D2020": false, " a=1": false,
	} {
		asked, reached, _ := strings.Cut(pair, " ")
		if from := (&url.URL{RawQuery: asked}); dropsQuery(from, from, &url.URL{RawQuery: reached}) != want {
			t.Errorf("%q: want %t", pair, want)
		}
	}
}

// isDoubted reports whether a read has shown anything that stops a sync of one row.
func isDoubted(got Fetched, err error) bool {
	return err != nil || got.Total > 1 || got.Preceded || got.Continued || got.Anonymous
}

func TestHeadersThatSpeakOfOtherPagesAreHeeded(t *testing.T) {
	for header, want := range map[string]bool{
		"X-Next-Page:2": true, "X-Total-Pages:2": true, "X-WP-TotalPages:2": true, "X-WP-Total:2": true, "Total-Count:2": true, "Content-Range:6-6/*": true, "Content-Range:items 6-6/*": true,
		"X-Next-Page:": false, "X-Next-Page:0": false, "X-Next-Page:1": false, "X-Total-Pages:1": false, "Content-Range:0-0/*": false, "Content-Range:items 1-1/1": false,
	} {
		_, got, err := fetched(t, func(w http.ResponseWriter, _ *http.Request) {
			name, value, _ := strings.Cut(header, ":")
			w.Header().Set(name, value)
			fmt.Fprint(w, `[{"id":"a"}]`)
		})
		if isDoubted(got, err) != want {
			t.Errorf("%s gave %+v, %v", header, got, err)
		}
	}
}

func TestKnownPagesThatPassForAWholeAnswer(t *testing.T) {
	for name, first := range map[string]func(http.Header) string{
		"a cache ignores no-cache": func(h http.Header) string {
			h.Set("Age", "50")
			return page("a", `"href":"empty"`)
		},
		"only a link to the last page shows others": func(h http.Header) string {
			h.Set("Link", "<?page=2>; rel=last")
			return `[{"id":"a"}]`
		},
		"a later page is redirected to an empty one": func(http.Header) string { return page("a", `"href":"moved?offset=1"`) },
	} {
		_, got, err := fetched(t, func(w http.ResponseWriter, r *http.Request) {
			switch r.URL.Path {
			case "/first":
				fmt.Fprint(w, first(w.Header()))
			case "/moved":
				http.Redirect(w, r, "/empty", http.StatusFound)
			default:
				fmt.Fprint(w, `{"features":[]}`)
			}
		})
		if isDoubted(got, err) {
			t.Errorf("%s: this known bug no longer shows, so make it an ordinary test", name)
		}
	}
}
