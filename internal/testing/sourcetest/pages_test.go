package sourcetest

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"tidewater/internal/testing/clustertest"
)

// servePages links each text to the next by a header.
func (s *site) servePages(pages ...string) {
	s.set(func(w http.ResponseWriter, r *http.Request) {
		n, _ := strconv.Atoi(r.FormValue("page"))
		if n+1 < len(pages) {
			w.Header().Set("Link", fmt.Sprintf("<?page=%d>; rel=next", n+1))
		}
		fmt.Fprint(w, pages[n])
	})
}

func TestAPageThatIsCutDeletesAndChangesNothing(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a, s := start(t), newSite(t, "")
	page := func(from, to int) string { return "id,date,depth\n" + numbered("r#,2024,1250", from, to) }
	s.servePages(page(0, 10), page(10, 20), page(20, 50))
	a.load(0, "50 added", "--sync", s.url)
	for range 2 { // with a note of the order, and then with only rising ids
		for _, pages := range [][2]string{{page(0, 10), page(10, 15)}, {page(0, 10), page(0, 0)}, {page(0, 0), page(10, 20)}} {
			s.servePages(pages[0], pages[1], page(20, 50))
			a.load(1, "at the end of a page", "--sync", s.url)
		}
		a.dir = t.TempDir()
	}
	s.servePages(page(0, 10), strings.TrimSuffix(page(10, 20), "50\n"), page(20, 50))
	a.load(1, "page seems cut short", "--sync", s.url)
	a.load(1, "page seems cut short", s.url)
	s.servePages(page(1, 10), strings.TrimSpace(page(10, 20)), page(20, 50))
	a.load(0, "49 unchanged, 1 deleted", "--sync", s.url)
	s.servePages(page(1, 10), page(10, 19), page(20, 50))
	a.load(0, "1 deleted", "--sync", "--whole", s.url)
}

func TestOtherVersionsOfAFileAreNotItsPages(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a, s := start(t), newSite(t, "")
	s.serve(table(0, 3), "Link", `</2019>; rel="prev memento", </2021>; rel="memento next"`)
	a.load(0, "3 added", s.url)
}

func TestARedirectThatDropsAKeyDeletesNothing(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a, s := start(t), newSite(t, table(0, 20))
	moveTo := func(address string) {
		s.set(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/old" {
				http.Redirect(w, r, address, http.StatusMovedPermanently)
			} else {
				fmt.Fprint(w, table(2, 20))
			}
		})
	}
	address := s.url + "/old?key=secret"
	a.load(0, "20 added", "--sync", address)
	moveTo("/new")
	a.load(1, "a redirect", "--sync", address)
	moveTo("/new?f=csv&key=secret")
	a.load(0, "2 deleted", "--sync", address)
}
