package api

import (
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/memory"
	"tidewater/internal/storage/store"
)

func TestListingsRunTogetherAndThoseThatWaitHoldUpNoWrite(t *testing.T) {
	f, s := startWith(t, transitBudget)
	f.call(200, bulk, lines(3))
	began, goOn := make(chan struct{}, maxListings+1), make(chan struct{})
	f.beforeWrite = func(ops []store.Op) {
		if len(ops) == 0 {
			began <- struct{}{}
			<-goOn
		}
	}
	const all = `{"all":true,"whole":true}`
	var listings []net.Conn
	for i := range maxListings + 1 {
		listings = append(listings, f.begin(listingOf, sized(all)))
		if f.transmit(listings[i], all); i < maxListings {
			<-began
		}
	}
	if !s.uploads.large.TryAcquire(s.uploads.large.size) {
		t.Error("the largest write would have to wait")
	} else {
		s.uploads.large.Release(s.uploads.large.size)
	}
	f.call(200, bulk, padded(9, 2*smallUpload))
	if f.wantNoReplyYet(listings[maxListings]); len(began) > 0 {
		t.Error("too many listings were made at once")
	}
	close(goOn)
	for _, conn := range listings {
		if status := f.status(conn); status != 200 {
			t.Errorf("a listing got %d", status)
		}
	}
}

func TestAListingsPageEndsWhereItsMemoryDoes(t *testing.T) {
	const budget, records = 10 * mib, 7
	f, s := startWith(t, budget)
	for i := range records {
		f.call(200, bulk, padded(i, mib))
	}
	for how, want := range map[string]string{`"whole":true`: "r6 r5|r4 r3|r2 r1|r0", `"whole":false`: "r6 r5 r4 r3 r2 r1 r0"} {
		var pages []string
		for token, more := "", true; more; more = token != "" {
			until(func() bool { return s.transit.Free() == budget })
			page := f.call(200, listingOf, fmt.Sprintf(`{"all":true,%s,"token":%q}`, how, token))
			pages, token = append(pages, strings.Trim(fmt.Sprint(page.Get("records.#.id").Array()), "[]")), page.Get("next").Str
		}
		if got := strings.Join(pages, "|"); got != want {
			t.Errorf("with %s the pages are %s", how, got)
		}
	}
	for s.transit.Free() > mib {
		s.transit.Open().Take(mib / 4)
	}
	f.call(503, listingOf, `{"all":true,"whole":true}`)
	f.want(f.call(200, listingOf, `{"all":true}`), "records.#", fmt.Sprint(records))
}

func TestEveryByteOfAListingLeavesUnderItsPermit(t *testing.T) {
	const lastChunk = "0\r\n\r\n" // net/http adds it after the handler
	for _, records := range []int{1, 100, 5000} {
		for _, encoding := range []string{"identity", "gzip"} {
			f := start(t)
			f.call(200, bulk, lines(records))
			s := newServer(f.cfg, f.fakeNode, slog.New(slog.DiscardHandler))
			f.pause(s.handler())()
			const all = `{"all":true,"whole":true}`
			conn := f.begin(listingOf, "Connection: close\r\nAccept-Encoding: "+encoding+"\r\n"+sized(all))
			f.transmit(conn, all)
			text, err := io.ReadAll(conn)
			if got := int64(len(strings.TrimSuffix(string(text), lastChunk))); err != nil || got == 0 || got != s.node.Permits().Sent() {
				t.Errorf("%d records as %s: %d bytes came, %d under the permit, %v", records, encoding, got, s.node.Permits().Sent(), err)
			}
		}
	}
}

func TestALongListingCutsOffNoSlowClient(t *testing.T) {
	t.Parallel()
	const budget = 40 * mib
	f, s := startWith(t, budget)
	for i := range 12 {
		f.call(200, bulk, padded(i, mib))
	}
	until(func() bool { return s.transit.Free() == budget })
	slow := s.transit.Open()
	slow.Take(8 * mib)
	slow.AwaitClient(func() {})
	time.Sleep(memory.Patience)
	page := f.call(200, listingOf, `{"all":true,"whole":true}`)
	if !slow.Resume() || !page.Get("next").Exists() {
		t.Errorf("a page of %s records took the memory of another", page.Get("records.#"))
	}
}
