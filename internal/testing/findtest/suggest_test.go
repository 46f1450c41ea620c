package findtest

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"tidewater/internal/local/cluster"
	"tidewater/internal/testing/clustertest"
)

// titled returns a record for each word, whose id it is too.
func titled(access string, words ...string) (lines []byte) {
	for _, word := range words {
		lines = fmt.Appendf(lines, `{"type":"Feature","id":%q,"properties":{"datetime":"2020-01-01T00:00:00Z","title":%[1]q%s}}`+"\n", word, access)
	}
	return lines
}

func wantSuggestions(t *testing.T, node, token, typed, want string) {
	t.Helper()
	if reply := get(t, node+"/suggest?q="+url.QueryEscape(typed), token); reply.Get("suggestions.#.text").Raw != want {
		t.Errorf("%q gives %s; want %s", typed, reply.Raw, want)
	}
}

func TestSuggestionsTellOfNoHiddenOrDeletedRecord(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	c := clustertest.Start(t, 3)
	owner, other := c.Nodes[0], c.Nodes[1]
	clustertest.Write(t, owner, titled("", "wreckyard", "wreckz", "wreckgone"))
	clustertest.Write(t, owner, titled(clustertest.ForMembers, "wreckfish"))
	clustertest.Write(t, owner, titled(clustertest.ForOwn, "wrecker"))
	for i := range 12 { // these would fill an archive's list, and put the second public word first
		clustertest.Write(t, owner, titled(clustertest.ForOwn, fmt.Sprintf("wreckz wreck%d a", i), fmt.Sprintf("wreck%d b", i)))
	}
	call(t, http.StatusNoContent, http.MethodDelete, owner.URL+"/collections/"+owner.Archive+"/items/wreckgone", owner.Token, "")
	for range 2 { // from a buffer, and then from a segment
		c.Settle()
		wantSuggestions(t, other.URL, "", "wrec", `["wreckyard","wreckz"]`)
		wantSuggestions(t, owner.URL, "", "wreckfihs ", `[]`)
		wantSuggestions(t, other.URL, other.Token, "wrec", `["wreckfish","wreckyard","wreckz"]`)
		wantSuggestions(t, owner.URL, owner.Token, "wrekcer ", `["wrecker "]`)
		c.Stop(0)
		c.Up()
	}
	wantText(t, clustertest.MustRun(t, "search", "--url", other.URL, "wreckyrad"), "No records found", "Did you mean: wreckyard")
	if out := clustertest.MustRun(t, "search", "--url", other.URL, "wreckyard"); strings.Contains(out, "Did you mean") {
		t.Errorf("a word that is right was corrected: %s", out)
	}
	wantText(t, clustertest.MustRun(t, "suggest", "--url", other.URL, "old", "wrecky"), "old wreckyard\n")
	call(t, http.StatusBadRequest, http.MethodGet, other.URL+"/suggest?q=a&bbox=1,2,3,4", "", "")

	c.Stop(0)
	if reply := get(t, other.URL+"/suggest?q=wrec", ""); !reply.Get("missing." + owner.Archive).Exists() {
		t.Errorf("an archive that is down is not named: %s", reply.Raw)
	}
}

func TestShelvesAndMirrorsSuggestWords(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	c := clustertest.New(t, cluster.Spec{Nodes: 3, Mirrors: true, Shelving: cluster.Shelving{Shelves: []int{2}, HeadRecords: new(int64(1))}})
	c.Up()
	owner, words := c.Nodes[0], []string{"bridge", "erosion"}
	for i := range 500 { // so that the dictionary has many blocks
		words = append(words, fmt.Sprintf("%c%c%d", 'a'+i%26, 'a'+i/26, i))
	}
	clustertest.Write(t, owner, titled("", words...))
	clustertest.Eventually(t, "the records are shelved", func() bool {
		return get(t, owner.URL+"/network", "").Get("shelves.shelved_records").Int() == int64(len(words))
	})
	c.Settle()
	wantSuggestions(t, c.Nodes[1].MirrorURL, "", "vridge errosion", `["bridge erosion"]`)
}
