package api

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"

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
