package api

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/model/idset"
	"tidewater/internal/storage/store"
)

func titled(i int, title string) string { return strings.Replace(feature(i), "erosion", title, 1) }

func TestASlowUploadHoldsUpNoWriteAndUndoesNone(t *testing.T) {
	for later, status := range map[string]int{"PUT": 200, "PATCH": 200, "DELETE": 204} {
		f := start(t)
		f.call(200, bulk, feature(1))
		begin := func(body string) func() int {
			conn := f.begin(bulk, authorised+fmt.Sprint("Expect: 100-continue\r\nContent-Length: ", len(body)))
			if status := f.status(conn); status != http.StatusContinue {
				t.Fatal(status)
			}
			return func() int { f.transmit(conn, body); return f.status(conn) }
		}
		overlapping, unrelated := begin(titled(1, "old")+"\n"+feature(2)), begin(feature(3))
		f.call(status, later+items+"/r1", titled(1, "new"))
		if got := [2]int{overlapping(), unrelated()}; got != [2]int{503, 200} {
			t.Errorf("after a %s the uploads got %v", later, got)
		}
		if r := f.records["r1"]; f.records["r2"] != nil || f.records["r3"] == nil || (r == nil) != (later == "DELETE") || r != nil && r.Text != "new n1" {
			t.Errorf("after a %s the records are %v", later, f.records)
		}
	}
}

func TestAWriteWaitsOnlyForEarlierOnesToItsOwnRecords(t *testing.T) {
	f := start(t)
	f.call(200, bulk, lines(3))
	writing, finish := make(chan struct{}), make(chan struct{})
	f.beforeWrite = func(ops []store.Op) {
		if len(ops) == 2 {
			close(writing)
			<-finish
		}
	}
	slow := f.begin(bulk, authorised+"Transfer-Encoding: chunked")
	f.transmit(slow, chunked(titled(0, "old")+"\n"+titled(1, "old"))+chunked(""))
	<-writing
	_ = slow.Close()
	var later sync.WaitGroup
	later.Go(func() { f.call(200, "PATCH"+items+"/r0", `{"properties":{"title":"new"}}`) })
	later.Go(func() { f.call(204, "DELETE"+items+"/r1", "") })
	f.call(200, "PATCH"+items+"/r2", `{"properties":{"title":"meanwhile"}}`)
	f.call(200, bulk, feature(3))
	close(finish)
	later.Wait()
	if len(f.records) != 3 || f.records["r0"].Text != "new" || f.records["r1"] != nil {
		t.Errorf("the records are %v", f.records)
	}
}

func TestConcurrentPatchesOfOneRecordAllCount(t *testing.T) {
	const writers, each = 8, 20
	f := start(t)
	f.call(200, bulk, feature(1))
	var group sync.WaitGroup
	for w := range writers {
		group.Go(func() {
			for i := 0; i < each; {
				body := fmt.Sprintf(`{"properties":{"seen":{"%d-%d":1}}}`, w, i)
				conn := f.begin("PATCH"+items+"/r1", authorised+fmt.Sprint("Content-Length: ", len(body)))
				f.transmit(conn, body)
				if status := f.status(conn); status == 200 {
					i++
				} else if status != 503 { // a goroutine that starves may be overtaken
					t.Error(status)
					return
				}
			}
		})
	}
	group.Wait()
	if seen := f.call(200, "GET"+items+"/r1", "").Get("properties.seen").Map(); len(seen) != writers*each {
		t.Errorf("%d patches are left", len(seen))
	}
}

func TestTheOrderForgetsOnlyWhatNoRequestNeedsAndRefusesWhatIsOlder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var o writeOrder
		join := func(at time.Time) *place { return o.join(arrival{at, at, at}, unwatched{}) }
		write := func(p *place, id uint64) error {
			defer p.leave()
			return p.inTurn(idset.Set{id}, false, func(func()) error { return nil })
		}
		began := time.Now()
		clear, overtaken := join(began), join(began)
		for id := range uint64(100) {
			time.Sleep(time.Second)
			if err := write(join(time.Now()), id); err != nil {
				t.Fatal(err)
			}
		}
		if got := [2]error{write(clear, 1000), write(overtaken, 0)}; got[0] != nil || !errors.Is(got[1], errOvertaken) {
			t.Errorf("the slow writes got %v", got)
		}
		if err := write(join(time.Now()), 0); err != nil || len(o.finished) > 20 {
			t.Errorf("%v, and %d writes are remembered", err, len(o.finished))
		}
		if err := write(join(began), 1); !errors.Is(err, errOvertaken) {
			t.Errorf("a request from before all that is remembered got %v", err)
		}
	})
}

func TestOnlyWritesThatReadWaitForAQueuedOneToEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var o writeOrder
		var order []string
		join := func() *place {
			time.Sleep(time.Millisecond)
			return o.join(arrival{time.Now(), time.Now(), time.Now()}, unwatched{})
		}
		write := func(p *place, name string, reads bool, during func(queued func())) {
			go func() {
				defer p.leave()
				if p.inTurn(idset.Set{1}, reads, func(queued func()) error {
					order = append(order, name)
					during(queued)
					return nil
				}) != nil {
					order = append(order, name+" refused")
				}
			}()
			synctest.Wait()
		}
		want := func(names string) {
			t.Helper()
			if synctest.Wait(); strings.Join(order, ", ") != names {
				t.Fatalf("got %q, not %q", order, names)
			}
		}
		slow, step := join(), make(chan struct{})
		write(join(), "first", false, func(queued func()) { <-step; queued(); <-step })
		write(join(), "blind", false, func(func()) {})
		want("first")
		step <- struct{}{}
		want("first, blind")
		write(join(), "patch", true, func(func()) {})
		write(join(), "last", false, func(func()) {})
		want("first, blind")
		step <- struct{}{}
		want("first, blind, patch, last")
		write(slow, "slow", false, func(func()) {})

		order, slow = nil, join()
		write(join(), "queued", false, func(queued func()) { queued(); <-step })
		write(slow, "slow", false, func(func()) {})
		want("queued, slow refused")
		close(step)
	})
}

// gone is the origin of a request whose client has hung up.
type gone struct{ unwatched }

func (gone) hungUp() bool { return true }

func TestAWriteThatMayBeTheOlderDoesNotGoSecond(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		earliest, latest, noticed time.Duration // after the arrival of the write that went first
		from                      origin
		refused                   bool
	}{
		"later":                           {1, time.Hour, time.Hour, gone{}, false},
		"earlier, however little":         {-1, -1, ms, unwatched{}, true},
		"concurrent":                      {-ms, ms, ms, unwatched{}, false},
		"concurrent, and abandoned":       {-ms, ms, ms, gone{}, true},
		"overlapping, during a pause":     {-ms, ms, 2 * glance, unwatched{}, true},
		"overlapping, and slow to arrive": {-ms, 2 * glance, 0, unwatched{}, true},
	} {
		var o writeOrder
		write := func(a arrival, from origin) error {
			p := o.join(a, from)
			defer p.leave()
			return p.inTurn(idset.Set{1}, false, func(func()) error { return nil })
		}
		at := time.Now()
		first := write(arrival{at, at, at}, unwatched{})
		second := write(arrival{at.Add(c.earliest), at.Add(c.latest), at.Add(c.noticed)}, c.from)
		if first != nil || errors.Is(second, errOvertaken) != c.refused {
			t.Errorf("%s: the writes got %v and %v", name, first, second)
		}
	}
}

func TestIfMatch(t *testing.T) {
	f := start(t)
	first := f.call(201, "POST"+items, feature(1)).header.Get("ETag")
	if got := f.call(200, "GET"+items+"/r1", "").header.Get("ETag"); got != first || first == "" {
		t.Fatalf("written as %s, read as %s", first, got)
	}
	second := f.call(200, "PUT"+items+"/r1", titled(1, "second"), "If-Match", `"other", `+first).header.Get("ETag")
	for _, method := range []string{"PUT", "PATCH", "DELETE"} {
		for _, stale := range []string{first, "W/" + second, ""} {
			f.call(412, method+items+"/r1", titled(1, "lost"), "If-Match", stale)
		}
		f.call(412, method+items+"/r1", titled(1, "lost"), "If-None-Match", "*")
		f.call(404, method+items+"/r2", feature(2), "If-Match", "*")
	}
	f.call(400, bulk, feature(1), "If-Match", second)
	third := f.call(200, "PATCH"+items+"/r1", `{"properties":{"n":3}}`, "If-Match", second)
	f.want(third, "properties.title", `"second n1"`)
	f.call(204, "DELETE"+items+"/r1", "", "If-Match", third.header.Get("ETag"))
}

func TestAPatchDoesNotPartADatetimeFromItsSpan(t *testing.T) {
	f := start(t)
	f.call(201, "POST"+items, strings.Replace(feature(24), `"title"`, `"start_datetime":"2024-01-01T00:00:00Z","end_datetime":"2024-01-02T00:00:00Z","title"`, 1))
	patch := func(status int, changes string) reply {
		return f.call(status, "PATCH"+items+"/r24", `{"properties":{`+changes+`}}`)
	}
	if why := patch(400, `"datetime":"2021-03-14T00:00:00Z"`).Get("description").Str; !strings.Contains(why, "start_datetime 2024") {
		t.Error(why)
	}
	patch(400, `"start_datetime":"2021-01-01T00:00:00Z","end_datetime":"2021-01-02T00:00:00Z"`)
	patch(200, `"datetime":"2024-01-01T12:00:00Z"`)
	patch(200, `"datetime":"2021-03-14T00:00:00Z","start_datetime":null,"end_datetime":null`)
	f.want(f.call(200, "GET /search?datetime=2021-01-01T00:00:00Z/2022-01-01T00:00:00Z", ""), "numberReturned", "1")
}
