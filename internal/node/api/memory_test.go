package api

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/memory"
	"tidewater/internal/storage/store"
	"tidewater/internal/testing/clustertest"
)

const mib = 1 << 20

// startWith serves with a transit budget of some bytes.
func startWith(t *testing.T, budget int64) (*fixture, *server) {
	f := start(t)
	f.cfg.Dir = t.TempDir()
	s := newServer(f.cfg, f.fakeNode, slog.New(slog.DiscardHandler))
	s.transit = memory.NewBudget(budget)
	srv := unstarted(t, s.handler(), s.transit)
	srv.Start()
	f.url = srv.URL
	return f, s
}

func until(holds func() bool) {
	for !holds() {
		time.Sleep(time.Millisecond)
	}
}

func padded(i, size int) string {
	return strings.Replace(feature(i), `"title"`, `"data":"`+strings.Repeat("x", size)+`","title"`, 1) + "\n"
}

func TestStalledUploadsHoldUpNoWrite(t *testing.T) {
	f, s := startWith(t, transitBudget)
	for range 30 {
		conn := f.begin(bulk, authorised+fmt.Sprint("Content-Length: ", s.uploads.most))
		f.transmit(conn, strings.Repeat("\n", heldUpload+1))
	}
	until(func() bool { return s.transit.Free() == transitBudget })
	f.call(201, "POST"+items, feature(1))
	f.call(200, bulk, lines(2*smallUpload/100))
}

func TestALoadWaitsOnDiskForItsTurnAndHoldsUpNoSmallWrite(t *testing.T) {
	f, s := startWith(t, transitBudget)
	s.uploads.large = newLine(1)
	began, goOn := make(chan struct{}, 2), make(chan struct{})
	f.beforeWrite = func(ops []store.Op) {
		if len(ops[0].Record.JSON) > smallUpload {
			began <- struct{}{}
			<-goOn
		}
	}
	var loads []net.Conn
	for i := range 2 {
		body := padded(i, 2*smallUpload)
		loads = append(loads, f.begin(bulk, authorised+fmt.Sprint("Content-Length: ", len(body))))
		if f.transmit(loads[i], body); i == 0 {
			<-began
		}
	}
	f.call(200, bulk, padded(2, 2*memory.Allowance))
	if until(func() bool { return s.transit.Free() == transitBudget }); len(began) > 0 {
		t.Error("two loads ran in the memory of one")
	}
	close(goOn)
	if f.status(loads[0]) != 200 || f.status(loads[1]) != 200 {
		t.Error("a load failed")
	}
	f.want(f.call(200, "GET /search?count=true&fields=id", ""), "numberMatched", "3")
}

func TestANodeTakesNoWriteThatItsMemoryCannotHold(t *testing.T) {
	for hard, want := range map[int64]int64{0: 256, 32 * mib: 12, 256 * mib: 25, 640 * mib: 64, 1024 * mib: 102, 4096 * mib: 256} {
		if got := newUploads(memory.Limits{Target: 2048 * mib, Hard: hard}).most; got != want*mib {
			t.Errorf("under %d MiB a write may have %d", hard/mib, got/mib)
		}
	}
	f, s := startWith(t, transitBudget)
	s.uploads.most = mib
	f.call(413, bulk, padded(1, mib))
	conn := f.begin(bulk, authorised+"Transfer-Encoding: chunked")
	if f.transmit(conn, chunked(padded(1, mib))+chunked("")); f.status(conn) != 413 {
		t.Error("a write of unknown length passed the limit")
	}
}

func TestTheBudgetsTogetherStayWithinAHardLimit(t *testing.T) {
	f := start(t)
	for _, hard := range []int64{128 * mib, 256 * mib, 512 * mib, 640 * mib, 1024 * mib} {
		f.cfg.Memory = memory.Limits{Target: hard / 4 * 3, Hard: hard}
		s := newServer(f.cfg, f.fakeNode, slog.New(slog.DiscardHandler))
		if sum := s.transit.Free() + s.uploads.small.size + s.uploads.large.size; sum > hard*7/8 || s.uploads.most < 11*mib { // the batch of a bulk import
			t.Errorf("under %d MiB requests may hold %d, and a write may have %d", hard/mib, sum/mib, s.uploads.most/mib)
		}
	}
}

func TestStalledSearchesAreChargedForWhatTheySentAndGiveWay(t *testing.T) {
	t.Parallel()
	const budget = 12 * mib
	f, s := startWith(t, budget)
	length, large := fmt.Sprint("Content-Length: ", maxSearchSize), `{"explain":true}`+strings.Repeat(" ", mib)
	for range 30 {
		f.transmit(f.begin("POST /search", length), "{")
	}
	f.call(200, "POST /search", large)
	r := f.call(503, "POST /search", large+large)
	if f.want(r, "coverage.[status,eligible,asked,missing.#,eligible_archives.#]", `["refused",5,0,5,5]`); r.header.Get("Retry-After") == "" {
		t.Error("no Retry-After")
	}
	const missing = "coverage.[members,missing.#.archive]"
	f.want(f.call(503, "POST /search?collections=a0001,a0002", `{"exclude_collections":["a0002"]}`+large+large), missing, `[5,["a0001"]]`)
	f.want(f.call(503, "POST /collections/a0003/aggregate", large+large), missing, `[5,["a0003"]]`)

	until(func() bool { return s.transit.Free() == budget })
	stalled := f.begin("POST /search", length)
	f.transmit(stalled, strings.Repeat(" ", 2*mib))
	until(func() bool { return s.transit.Free() == budget-4*mib+memory.Allowance })
	time.Sleep(memory.Patience)
	f.call(200, "POST /search", large)
	if status := f.status(stalled); status != http.StatusServiceUnavailable {
		t.Errorf("the stalled search got %d", status)
	}
}

func TestAStalledHeadIsChargedAndGivesWay(t *testing.T) {
	t.Parallel()
	const budget = 4 * mib
	f, s := startWith(t, budget)
	stalled := f.begin("GET /readyz", "Accept: */*")
	f.status(stalled)
	f.transmit(stalled, "GET /search?q="+strings.Repeat("x", 900_000))
	until(func() bool { return s.transit.Free() < budget-1_600_000 })
	time.Sleep(memory.Patience)
	f.call(200, "GET /search", "", "X-Padding", strings.Repeat("x", 900_000))
	_, _ = io.Copy(io.Discard, stalled) // which ends once the node has hung up
	until(func() bool { return s.transit.Free() == budget })
}

func TestAHeadIsChargedForEachOfItsLines(t *testing.T) {
	f, _ := startWith(t, 4*mib)
	var lines strings.Builder
	for i := range 50_000 {
		fmt.Fprintf(&lines, "%d:\r\n", i)
	}
	conn := f.begin("GET /readyz", "Accept: */*")
	f.status(conn)
	_, _ = io.WriteString(conn, "GET /search HTTP/1.1\r\nHost: localhost\r\n"+lines.String()+"\r\n")
	if _, err := bufio.NewReader(conn).ReadString('\n'); err == nil {
		t.Error("a head that takes more than the budget was served")
	}
}

func TestASlowReaderGivesWayAndSeesThatItsPageIsCut(t *testing.T) {
	t.Parallel()
	const budget, records = 60 * mib, 24
	f, s := startWith(t, budget)
	for i := range records {
		f.call(200, bulk, padded(i, mib))
	}
	slow, err := http.ReadResponse(bufio.NewReader(f.begin("GET /search?limit=100&"+clustertest.PatientParam, "Accept: */*")), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer slow.Body.Close()
	time.Sleep(memory.Patience)
	f.want(f.call(200, "GET /search?limit=100", ""), "features.#", fmt.Sprint(records))
	if n, err := io.Copy(io.Discard, slow.Body); err == nil {
		t.Errorf("the slow reader got %d bytes and no error", n)
	}
	until(func() bool { return s.transit.Free() == budget })
}

func TestLargePagesAreCompressedForClientsThatAsk(t *testing.T) {
	f := start(t)
	f.call(200, bulk, lines(1000))
	for _, limit := range []int{1, 100, 1000} {
		request := fmt.Sprint("GET /search?", clustertest.PatientParam, "&limit=", limit)
		plain := f.call(200, request, "", "Accept-Encoding", "gzip;q=0")
		resp, err := http.Get(f.url + request[4:]) // which asks for gzip, and undoes it
		if err != nil {
			t.Fatal(err)
		}
		body, err := io.ReadAll(resp.Body)
		if _ = resp.Body.Close(); err != nil || string(body) != plain.Raw || resp.Uncompressed != (len(body) >= largeReply) {
			t.Errorf("limit %d: %d bytes for %d, compressed %v, %v", limit, len(body), len(plain.Raw), resp.Uncompressed, err)
		}
		f.want(plain, "features.#", fmt.Sprint(limit))
	}
}

func TestTheLargestWriteFitsItsBudget(t *testing.T) {
	for target, want := range map[int64]int64{76: 64, 768: 64, 1024: 115, 1728: 256, 8192: 256} {
		if u := newUploads(memory.Limits{Target: target * mib}); u.most != want*mib || expansion*u.most > u.large.size {
			t.Errorf("with a target of %d MiB a write may have %d, of a budget of %d", target, u.most/mib, u.large.size/mib)
		}
	}
}

func TestSmallRequestsThatReadLargeRecordsWaitForMemory(t *testing.T) {
	f, s := startWith(t, transitBudget)
	f.call(200, bulk, padded(1, smallUpload)+padded(2, 10))
	const patch = `{"properties":{"title":"patched"}}`
	s.uploads.large.TryAcquire(s.uploads.large.size)
	conn := f.begin("PATCH"+items+"/r1", sized(patch))
	f.transmit(conn, patch)
	f.call(200, "PATCH"+items+"/r2", patch)
	f.wantNoReplyYet(conn)
	if s.uploads.large.Release(s.uploads.large.size); f.status(conn) != 200 {
		t.Error("the patch failed once there was memory")
	}
}

func (f *fixture) wantNoReplyYet(conn net.Conn) {
	f.t.Helper()
	_ = conn.SetReadDeadline(time.Now().Add(200 * time.Millisecond))
	if n, _ := conn.Read(make([]byte, 1)); n > 0 {
		f.t.Fatal("the request did not wait for its turn")
	}
	_ = conn.SetReadDeadline(time.Now().Add(time.Minute))
}

func TestAHostThatNoNameCouldBeIsRefused(t *testing.T) {
	f := start(t)
	for length, want := range map[int]int{maxHost: 200, maxHost + 1: 400} {
		w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/readyz", nil)
		r.Host = strings.Repeat("a", length)
		if f.handler().ServeHTTP(w, r); w.Code != want {
			t.Errorf("a host of %d bytes got %d", length, w.Code)
		}
	}
}
