package api

import (
	"log/slog"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/node/port/arrival"
	"tidewater/internal/search/planner"
)

func (*fakeNode) GoToTheBack() {}

// crowded is a node at which something waits in a socket.
type crowded struct {
	*fakeNode
	waiting func()
}

func (c crowded) GoToTheBack() { c.waiting() }

func TestSearchesThatFollowEachOtherLetAnotherClientBeRead(t *testing.T) {
	f := start(t)
	s := newServer(f.cfg, f.fakeNode, slog.New(slog.DiscardHandler))
	synctest.Test(t, func(t *testing.T) {
		search := func(from string) (req planner.Request) {
			r := httptest.NewRequestWithContext(t.Context(), "GET", "/search", nil)
			r.RemoteAddr, req.Deadline = from, time.Second
			s.inTurn(r, arrival.Receipt{Whole: time.Now()}, &req, func() (none planner.Result) { return none })
			return req
		}
		// As on one core, no search overlaps another unless it is made to wait.
		read := make(chan struct{})
		s.node = crowded{f.fakeNode, func() { <-read }}
		var heavy sync.WaitGroup
		for range 16 {
			heavy.Go(func() { search("192.0.2.1:5") })
			synctest.Wait()
		}
		if !search("192.0.2.2:5").Favoured {
			t.Error("the light client was not told from the heavy one")
		}
		close(read)
		heavy.Wait()

		s.node = crowded{f.fakeNode, func() { t.Error("a search at an idle node stood back") }}
		time.Sleep(time.Second)
		search("192.0.2.1:5")
	})
}
