package remote

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"reflect"
	"strconv"
	"strings"
	"testing"
)

func FuzzLinkHeaders(f *testing.F) {
	for header, want := range map[string]string{
		`<a>; rel="next"`: "a",
		`<a>;REL=Next`:    "a",
		`<a>; rel=first, <b?box=1,2;3>; rel=next`:  "b?box=1,2;3",
		`<a>; title="x, <c>; rel=next"; rel=self`:  "",
		`<a>; title="\"; rel=next"; rel=self`:      "",
		`<a>; type="text/csv" ; rel = "last next"`: "a",
		`<a>; rel=self; rel=next`:                  "",
		`<a>; rel=next; anchor="#part"`:            "",
		`<a>; rel=next-archive`:                    "",
	} {
		if f.Add(header); linkIn(http.Header{"Link": {"<z>; rel=self", header}}, "next") != want {
			f.Errorf("%s does not give %q", header, want)
		}
	}
	f.Fuzz(func(t *testing.T, header string) {
		if got := linkIn(http.Header{"Link": {header}}, "next"); got != "" && !strings.Contains(header, "<"+got+">") {
			t.Errorf("got %q", got)
		}
	})
}

func TestPagesOfAnyFormAreFollowedByTheirHeaders(t *testing.T) {
	const pages = mostEmptyPages + 20
	for _, form := range []string{"id,n\r\nrow,#\r\n", "id,n\nrow,#", `[{"row":#}]`, "{\"row\":#}\n{}\n", `{"features":[{"row":#}]}`, `{"collections":[{"row":#}]}`} {
		text, got, err := fetched(t, func(w http.ResponseWriter, r *http.Request) {
			n, _ := strconv.Atoi(r.FormValue("page"))
			if w.Header().Set("Content-Range", fmt.Sprintf("%d-%[1]d/%d", n, pages)); n+1 < pages {
				w.Header().Set("Link", fmt.Sprintf("<?page=%d>; rel=next", n+1))
			}
			fmt.Fprint(w, strings.ReplaceAll(form, "#", strconv.Itoa(n)))
		})
		if err != nil || !reflect.DeepEqual(got, Fetched{Pages: pages, Total: pages, places: got.places}) || strings.Count(text, "row") != pages || strings.Count(text, "\n") < pages-1 || strings.Count(text, "id,n") > 1 {
			t.Errorf("%q gave %+v, %v and %.100q", form, got, err, text)
		}
	}
}

func TestARedirectKeepsAPagesConditionsOrFails(t *testing.T) {
	for status, follows := range map[int]bool{301: false, 302: false, 303: false, 307: true, 308: true} {
		text, _, err := fetched(t, func(w http.ResponseWriter, r *http.Request) {
			switch body, _ := io.ReadAll(r.Body); r.URL.Path {
			case "/first":
				fmt.Fprint(w, page("a", `"href":"old","method":"POST","body":{"only":"coast"}`))
			case "/old":
				http.Redirect(w, r, "/new", status)
			default:
				fmt.Fprint(w, page(string(body), `"href":null`))
			}
		})
		if (err == nil) != follows || follows && strings.Count(text, "coast") != 2 {
			t.Errorf("%d gave %v and %s", status, err, text)
		}
	}
}

func TestAPasswordGoesOnlyToItsOwnServer(t *testing.T) {
	for pair, want := range map[string]bool{
		"http://a.invalid http://A.invalid:80": true, "http://a.invalid https://a.invalid": true, "https://a.invalid http://a.invalid": false,
		"http://a.invalid:1 http://a.invalid:2": false, "https://a.invalid https://b.a.invalid": false, "https://a.invalid:1 http://a.invalid:1": false,
	} {
		from, _ := url.Parse(strings.Fields(pair)[0])
		if to, _ := url.Parse(strings.Fields(pair)[1]); sameServer(from, to) != want {
			t.Errorf("%s: want %t", pair, want)
		}
	}
}

func TestACopyTakesAtMostHalfOfTheDisk(t *testing.T) {
	const disk = 20 * roomStep
	w := &bounded{to: io.Discard}
	w.room = func() int64 { return disk - w.size }
	err := Command(t.Context(), w, t.TempDir(), []string{"head", "-c", strconv.Itoa(2 * disk), "/dev/zero"})
	if _, endless := errors.AsType[tooLarge](err); !endless || w.size > disk/2+2*roomStep {
		t.Errorf("got %v after %d bytes", err, w.size)
	}
}
