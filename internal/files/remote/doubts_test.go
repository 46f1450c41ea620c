package remote

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
)

func TestAnEmptyFirstPageFailsTheRead(t *testing.T) {
	for first, whole := range map[string]bool{"": false, " \r\n": false, "\ufeff": false, "[": false, "null": false, `{"error":1}`: false, "timed out\n": false, "\ufeff[]": true, "[]": true, `{"features":[]}`: true} {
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
	return err != nil || got.Total > 1 || got.Preceded || got.Shifted || got.Continued || got.Anonymous || got.Cached
}

func TestHeadersThatSpeakOfOtherPagesAreHeeded(t *testing.T) {
	for header, want := range map[string]bool{
		"X-Next-Page:2": true, "X-Next-Page:1": true, "X-Next-Page:eyJpZCI6MX0": true, "X-Total-Pages:2": true, "X-WP-TotalPages:2": true, "X-WP-Total:2": true, "Total-Count:2": true, "Content-Range:6-6/*": true, "Content-Range:items 6-6/*": true,
		"X-Continuation-Token:eyJpZCI6MX0": true, "x-ms-continuation:a": true, "X-Has-More:true": true, "Next-Range:]5..": true, "X-Pagination-Page-Count:2": true, "X-Pagination-Total-Count:2": true, "X-Total:2": true,
		"X-Cache:Hit from cloudfront": true, "X-Cache-Status:STALE": true, "CF-Cache-Status:HIT": true, "Cache-Status:edge; hit": true, "X-Cache:TCP_HIT": true,
		"X-Has-More:false": false, "X-Pagination-Page-Count:1": false, "X-Cache:MISS": false, "X-Cache-Hits:0": false, "X-RateLimit-Total:60": false, "X-Response-Time-Total:5": false,
		"X-Next-Page:": false, "X-Next-Page:0": false, "X-Next-Page:null": false, "X-Total-Pages:1": false, "Content-Range:0-0/*": false, "Content-Range:id 5..5; max=200": false, "Content-Range:items 1-1/1": false,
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

func TestALinkToTheLastPageIsHeededIfThatIsALaterOne(t *testing.T) {
	for links, want := range map[string]bool{
		"<?page=2>; rel=last": true, "<?offset=30&limit=10>; rel=last": true, "<?page=0>; rel=first, <?page=1>; rel=last": true,
		"</pages/2>; rel=last": true, "</pages/1>; rel=last": false, "</days/7>; rel=self, </days/7>; rel=last": false,
		"<?page=1&per_page=30>; rel=last": false, "<?offset=0>; rel=last": false, "</first>; rel=last": false, "<?page=2>; rel=self, <?page=2>; rel=last": false,
	} {
		_, got, err := fetched(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Link", links)
			fmt.Fprint(w, `[{"id":"a"}]`)
		})
		if err != nil || got.Continued != want {
			t.Errorf("%s gave %+v, %v", links, got, err)
		}
	}
}

func TestTheLastOfSeveralPagesIsDoubtedOnlyWithCause(t *testing.T) {
	const rows, none = `{"features":[{"id":"b"}]}`, `{"features":[]}`
	for _, c := range []struct {
		next, movedTo, header, body string
		doubted                     bool
	}{
		{"moved?offset=1", "/empty", "", none, true},
		{"moved", "/empty", "", none, true},
		{"moved?offset=1", "/empty?offset=1", "", none, true},
		{"moved?offset=1", "/maintenance/moved?offset=1", "", none, true},
		{"moved?offset=1", "/moved/?offset=1&error=1", "", none, true},
		{"moved?offset=1", "/moved/?offset=9", "", none, true},
		{"moved?offset=1", "/moved/?offset=1", "", none, false},
		{"moved", "/moved/", "", none, false},
		{"moved?cursor=x", "/second.json", "", rows, false},
		{"more?page=2", "", "Link:<?page=3>; rel=last", rows, true},
		{"more?page=2", "", "", `{"features":[{"id":"b"}],"links":[{"rel":"last","href":"?page=3"}]}`, true},
		{"more?page=2", "", "Link:<?page=2>; rel=last", rows, false},
		{"more?cursor=x", "", "Link:<?page=2>; rel=last", rows, false},
		{"more", "", "X-Next-Page:3", rows, true},
		{"more", "", "X-Next-Page:3", none, false},
		{"more", "", "X-Total-Pages:3", none, true},
		{"more", "", "Age:50", rows, true},
		{"more", "", "Age:0", rows, false},
	} {
		_, got, err := fetched(t, func(w http.ResponseWriter, r *http.Request) {
			switch r.URL.Path {
			case "/first":
				fmt.Fprint(w, page("a", `"href":"`+c.next+`"`))
			case "/moved":
				http.Redirect(w, r, c.movedTo, http.StatusFound)
			default:
				if name, value, has := strings.Cut(c.header, ":"); has {
					w.Header().Set(name, value)
				}
				fmt.Fprint(w, c.body)
			}
		})
		if err != nil || got.Pages != 2 || isDoubted(got, err) != c.doubted {
			t.Errorf("%+v gave %+v, %v", c, got, err)
		}
	}
}

func TestPagesMayHaveAByteOrderMarkOrOneLine(t *testing.T) {
	for first, second := range map[string]string{"\ufeff" + page("a", `"href":"second"`): "\ufeff" + page("b", `"href":null`), `{"id":"a"}` + "\n": `{"id":"b"}` + "\n"} {
		text, got, err := fetched(t, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/first" {
				fmt.Fprint(w, second)
				return
			} else if first[0] == '{' {
				w.Header().Set("Link", "<second>; rel=next")
			}
			fmt.Fprint(w, first)
		})
		if isDoubted(got, err) || strings.Count(text, `"id"`) != 2 || strings.Contains(text, "\ufeff") {
			t.Errorf("got %q, %+v, %v", text, got, err)
		}
	}
}
