package sourcetest

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"tidewater/internal/testing/clustertest"
)

// site is a web server that answers one request at a time, as it was last told to.
type site struct {
	url    string
	mu     sync.Mutex
	answer http.HandlerFunc
}

func newSite(t *testing.T, text string) *site {
	s := new(site)
	s.url = clustertest.Serve(t, func(w http.ResponseWriter, r *http.Request) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.answer(w, r)
	})
	s.serve(text)
	return s
}

func (s *site) set(answer http.HandlerFunc) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.answer = answer
}

// serve takes headers as pairs of a name and a value.
func (s *site) serve(text string, headers ...string) {
	s.set(func(w http.ResponseWriter, _ *http.Request) {
		for pair := range slices.Chunk(headers, 2) {
			w.Header().Set(pair[0], pair[1])
		}
		fmt.Fprint(w, text)
	})
}

func table(from, to int) string { return "id,date\n" + numbered("r#,2024-03-01", from, to) }

// writePage sends ten of some features, from the request's offset.
func writePage(w http.ResponseWriter, r *http.Request, features []string) {
	at, _ := strconv.Atoi(r.FormValue("offset"))
	links, rest := "", features[min(at, len(features)):]
	if len(rest) > 10 {
		links, rest = fmt.Sprintf(`"links":[{"rel":"next","href":"?offset=%d"}],`, at+10), rest[:10]
	}
	fmt.Fprint(w, collection(links, strings.Join(rest, " ")))
}

func TestARowThatSlipsBetweenTwoPagesKeepsItsRecord(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a, s, rows := start(t), newSite(t, ""), strings.Fields(numbered(feature, 0, 30))
	s.set(func(w http.ResponseWriter, r *http.Request) { writePage(w, r, rows) })
	a.load(0, "30 added", "--sync", s.url)
	s.set(func(w http.ResponseWriter, r *http.Request) {
		if len(rows) == 30 && r.FormValue("offset") == "10" {
			rows = rows[1:]
		}
		writePage(w, r, rows)
	})
	a.load(1, "changed while it was read", "--sync", s.url)
	a.holds("", 30)
	a.load(0, "29 unchanged, 1 deleted", "--sync", s.url)
}

func TestAReplyThatEndsWellMayStillBeCut(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a, s := start(t), newSite(t, table(0, 50))
	a.load(0, "50 added", "--sync", s.url)
	s.serve(table(0, 49))
	a.load(1, "--whole", "--sync", s.url)
	s.serve(table(2, 50), "OGC-NumberMatched", "50")
	a.load(1, "only 48 of 50", "--sync", s.url)
	a.load(3, "only 48 of 50", s.url)
	s.serve(table(2, 50))
	a.load(0, "2 deleted", "--sync", s.url)
	s.serve(table(2, 45), "OGC-NumberMatched", "43")
	a.load(0, "5 deleted", "--sync", s.url)
	s.serve(table(2, 40))
	a.load(0, "5 deleted", "--sync", "--whole", s.url)
}

func TestAVisitorsViewDeletesNothingAfterARedirect(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	all, public := collection("", numbered(feature, 0, 20)), collection("", numbered(feature, 2, 20))
	a, s, other := start(t), newSite(t, all), newSite(t, "")
	address := strings.Replace(s.url, "//", "//harbor:secret@", 1) + "/old"
	a.load(0, "20 added", "--sync", address)
	movedTo := func(base string) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			switch _, password, _ := r.BasicAuth(); {
			case r.URL.Path == "/old":
				http.Redirect(w, r, base+"/new", http.StatusMovedPermanently)
			case password == "secret":
				fmt.Fprint(w, all)
			default:
				fmt.Fprint(w, public)
			}
		}
	}
	s.set(movedTo(s.url))
	a.load(0, "20 unchanged", "--sync", address)
	s.set(movedTo(other.url))
	other.set(movedTo(""))
	a.load(1, "not given the password", "--sync", address)
	a.holds("", 20)
}

func TestASecondReadThatIsCutConfirmsNoDelete(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a, s := start(t), newSite(t, table(0, 50))
	a.load(0, "50 added", "--sync", s.url)
	gapped := table(0, 15) + numbered("r#,2024-03-01", 16, 50)
	text := gapped
	s.set(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, text)
		text = table(0, 5)
	})
	a.load(1, "cut short", "--sync", s.url)
	a.holds("", 50)
	s.serve(gapped)
	a.load(0, "1 deleted", "--sync", s.url)
}

func TestWholeAnswersForSignsThatWholeAnswersMayHave(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a, s := start(t), newSite(t, table(0, 50))
	a.load(0, "50 added", "--sync", s.url)
	s.serve(table(1, 50), "Content-Range", "id 100-150")
	a.load(1, "--whole", "--sync", s.url)
	a.load(0, "1 deleted", "--sync", "--whole", s.url)
	s.serve(table(2, 50), "X-Total-Pages", "2")
	a.load(1, "another page follows", "--sync", "--whole", s.url)
	s.serve(table(3, 50), "Link", "<?page=1>; rel=prev")
	a.load(1, "comes before", "--sync", "--whole", s.url)
}

func TestWholeAnswersForAPartialPageButNotAnIncompleteOne(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a, s := start(t), newSite(t, collection("", numbered(feature, 0, 20)))
	a.load(0, "20 added", "--sync", s.url)
	pages := func(members string) string {
		return collection(members, numbered(feature, 1, 10)) + "\n" + collection("", numbered(feature, 10, 20))
	}
	s.serve(pages(`"incomplete_results":true,"partial":true,`))
	a.load(1, "lacks records", "--sync", "--whole", s.url)
	s.serve(pages(`"partial":true,`))
	a.load(1, "lacks records", "--sync", s.url)
	a.load(0, "1 deleted", "--sync", "--whole", s.url)
}

func TestPagesFromACacheConfirmNoDelete(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a, s, rows := start(t), newSite(t, ""), strings.Fields(numbered(feature, 0, 30))
	serve := func(age string, rows []string) {
		s.set(func(w http.ResponseWriter, r *http.Request) {
			if r.FormValue("offset") == "" {
				w.Header().Set("Age", age)
			}
			writePage(w, r, rows)
		})
	}
	serve("50", rows)
	a.load(0, "30 added", "--sync", s.url)
	serve("50", rows[1:])
	a.load(1, "a cache answered", "--sync", s.url)
	a.holds("", 30)
	a.load(0, "1 deleted", "--sync", "--whole", s.url)
	serve("0", rows[2:])
	a.load(0, "1 deleted", "--sync", s.url)
}

func TestAFileFromACacheConfirmsNoDelete(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a, s := start(t), newSite(t, table(0, 50))
	a.load(0, "50 added", "--sync", s.url)
	s.serve(table(0, 15)+numbered("r#,2024-03-01", 16, 50), "Age", "50")
	a.load(1, "a cache answered", "--sync", s.url)
	a.holds("", 50)
}

// The cache gives no sign of itself. If this deletes nothing, the known bug is fixed: make it an ordinary test.
func TestKnownCachedFileThatConfirmsItsOwnGap(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a, s := start(t), newSite(t, table(0, 50))
	a.load(0, "50 added", "--sync", s.url)
	s.serve(table(0, 15) + numbered("r#,2024-03-01", 16, 50))
	a.load(0, "1 deleted", "--sync", s.url)
}

// If this has no bad row, the known bug is fixed: make it an ordinary test.
func TestKnownEmptyLastPageWithNoType(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a, s := start(t), newSite(t, "")
	s.set(func(w http.ResponseWriter, r *http.Request) {
		if r.FormValue("offset") == "" {
			writePage(w, r, strings.Fields(numbered(feature, 0, 11)))
		} else {
			fmt.Fprint(w, `{"features":[],"links":[]}`)
		}
	})
	a.load(1, "1 row could not be read", s.url)
}
