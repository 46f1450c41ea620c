package api

import (
	"log/slog"
	"net/http"
	"strings"
	"testing"

	"tidewater/internal/base/memory"
	"tidewater/internal/model/record"
	"tidewater/internal/node"
)

// upgraded is a node whose members' manifests are all of this release.
type upgraded struct{ *fakeNode }

func (n upgraded) Members() []node.Member {
	members := n.fakeNode.Members()
	for i := range members {
		members[i].KnowsPartTime = true
	}
	return members
}

func TestAnAddressStandsForAPictureOnlyWhereThatCannotLoseIt(t *testing.T) {
	f, picture := start(t), record.ThumbnailHref([]byte("jpeg"))
	with := func(href string) string {
		return `{"type":"Feature","id":"p","assets":{"thumbnail":{"href":"` + href + `"}},"properties":{"datetime":"2020-01-01T00:00:00Z"}}`
	}
	f.call(http.StatusCreated, "POST"+items, with(picture))
	inline := func(want bool, request, body string, headers ...string) {
		t.Helper()
		if got := f.call(http.StatusOK, request, body, headers...).Raw; strings.Contains(got, picture) != want || strings.Contains(got, "/thumbnails/p") == want {
			t.Errorf("%s %s %v gave %s", request, body, headers, got)
		}
	}
	inline(true, "GET"+items+"/p", "")
	inline(true, "GET /search", "")

	old, srv := f.url, unstarted(t, Handler(f.cfg, upgraded{f.fakeNode}, slog.New(slog.DiscardHandler)), memory.NewBudget(transitBudget))
	srv.Start()
	f.url = srv.URL
	inline(false, "GET"+items+"/p", "")
	inline(false, "GET /search", "")
	const ofACommand = `{"min_coverage":1,"deadline_ms":5000}`
	inline(true, "POST /search", ofACommand)
	inline(false, "POST /search", ofACommand, "User-Agent", "Tidewater")

	f.url = old
	f.follow(func(http.ResponseWriter, *http.Request) { t.Error("a leader of 0.5.0 is sent an address") })
	f.call(http.StatusConflict, "PUT"+items+"/p", with(old+record.ThumbnailPath("a0000", "p")))
}
