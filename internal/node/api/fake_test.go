package api

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/VictoriaMetrics/metrics"
	"github.com/tidwall/gjson"

	"tidewater/internal/base/memory"
	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/roster"
	"tidewater/internal/membership/roster/rostertest"
	"tidewater/internal/model/geo"
	"tidewater/internal/model/property"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/model/schema"
	"tidewater/internal/node"
	"tidewater/internal/node/config"
	"tidewater/internal/node/core"
	"tidewater/internal/node/forward"
	"tidewater/internal/node/permit"
	"tidewater/internal/node/port"
	"tidewater/internal/replication/mirror"
	"tidewater/internal/replication/register"
	"tidewater/internal/search/coverage"
	"tidewater/internal/search/planner"
	"tidewater/internal/storage/store"
	"tidewater/internal/testing/clustertest"
)

// fakeNode holds the archive a0000 in a store and in a map, and searches the map by a scan.
type fakeNode struct {
	permits permit.Registry
	follows *forward.Forwarder // if the other machine leads

	mu      sync.Mutex
	chain   *roster.Chain
	records map[string]*record.Record
	last    planner.Request
	trouble error // refuses everything
	unready error
	store   *store.Store

	deleted map[string]bool // ever

	beforeWrite func([]store.Op)
	held        func() error // if admission holds every write
}

func (n *fakeNode) Search(_ context.Context, req planner.Request) planner.Result {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.last = req
	if n.trouble != nil {
		missing := []coverage.Missing{{Archive: "a0000", Reason: coverage.TimedOut}}
		return planner.Result{Refusal: n.trouble.Error(), Coverage: coverage.Report{Status: coverage.Refused, Missing: missing}}
	}
	result := planner.Result{Coverage: coverage.Report{Status: coverage.Complete}, Weights: req.Page.Weights}
	if req.Page.Order == query.Relevance && req.Page.After == nil {
		result.Weights = query.Weights{IDF: slices.Repeat([]float32{2.5}, len(req.Query.ScoredWords())), MeanWords: 7}
	}
	for _, r := range n.records {
		if !req.Query.Match(r) || !req.Archives.Has("a0000") || req.Undeleted > 0 && n.deleted[r.ID] {
			continue
		}
		result.Count++
		at := query.Position{Rank: req.Page.Order.Rank(r.Sort), Archive: "a0000", ID: r.ID}
		if req.Page.After == nil || req.Page.After.Compare(at) < 0 {
			hit := planner.Hit{Position: at, Body: r.JSON}
			if req.ETags {
				hit.Body = []byte(record.ETag(r.JSON))
			}
			result.Hits = append(result.Hits, hit)
		}
	}
	slices.SortFunc(result.Hits, func(a, b planner.Hit) int { return a.Compare(b.Position) })
	if result.More = len(result.Hits) > req.Page.Limit; result.More {
		result.Hits = result.Hits[:req.Page.Limit]
	}
	for _, hit := range result.Hits {
		if !req.Memory.Take(len(hit.Body)) {
			return planner.Result{Refusal: "no room", Coverage: coverage.Report{Status: coverage.Refused}}
		}
	}
	return result
}

func (n *fakeNode) AdmitWrite(int64, time.Time) (func() error, error) { return n.held, nil }

func (n *fakeNode) Write(_ context.Context, ops []store.Op) (core.Ack, error) {
	if n.beforeWrite != nil {
		n.beforeWrite(ops)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.trouble != nil {
		return core.Ack{}, n.trouble
	}
	seq, err := n.store.Apply(ops)
	if err != nil {
		return core.Ack{}, err
	}
	for _, op := range ops {
		if op.Kind == store.Delete {
			delete(n.records, op.ID)
			n.deleted[op.ID] = true
		} else if op.Record != nil {
			n.records[op.ID] = op.Record
		}
	}
	return core.Ack{Token: planner.Token{Archive: "a0000", Incarnation: 1, Seq: seq}}, nil
}

func (n *fakeNode) Snapshot() (*store.Snapshot, error) {
	if n.trouble != nil {
		return nil, n.trouble
	}
	return n.store.Snapshot(), nil
}

func (n *fakeNode) ShowMembers(context.Context) ([]node.Member, error) { return n.Members(), nil }

func (n *fakeNode) Permits() *permit.Registry { return &n.permits }

func (n *fakeNode) Members() (members []node.Member) {
	for _, m := range n.chain.Current().Members {
		members = append(members, node.Member{Archive: m.Archive, Known: true, Box: geo.World, Span: record.AllTime})
	}
	members[0] = node.Member{
		Archive: "a0000", Version: 12, Fresh: true, Known: true, Box: geo.Box{West: 1, South: 2, East: 3, North: 4},
	}
	return members
}

func (n *fakeNode) SubmitRoster(entry []byte) error {
	_, err := n.chain.Extend(entry)
	return err
}

func (n *fakeNode) Ready() error          { return cmp.Or(n.unready, n.trouble) }
func (n *fakeNode) Chain() *roster.Chain  { return n.chain }
func (n *fakeNode) Metrics() *metrics.Set { return metrics.NewSet() }

type fixture struct {
	*fakeNode
	t        testing.TB
	cfg      *config.Config
	alliance *rostertest.Alliance
	url      string
}

func start(t testing.TB) *fixture {
	f := &fixture{t: t, alliance: rostertest.New(5, 1), cfg: &config.Config{Credentials: config.Credentials{WriteToken: "secret"}}}
	f.fakeNode = &fakeNode{chain: f.alliance.Chain(vfs.NewMem()), records: map[string]*record.Record{}, deleted: map[string]bool{}}
	f.cfg.Archive, f.cfg.Dir = "a0000", t.TempDir()
	var err error
	if f.store, err = store.Open(store.Config{FS: vfs.NewMem(), Archive: f.cfg.Archive}); err != nil {
		t.Fatal(err)
	}
	srv := unstarted(t, f.handler(), memory.NewBudget(transitBudget))
	srv.Start()
	f.url = srv.URL
	return f
}

// afterItsSender tells the race detector that a request follows its sending. The detector learns that from syscall.Read, which the node does not use.
func afterItsSender(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = syscall.Read(syscall.Stdin, nil) // any file will do
		next.ServeHTTP(w, r)
	})
}

// unstarted returns a server that listens as a node does. Until it is started it is like a node that is paused.
func unstarted(t testing.TB, handler http.Handler, transit *memory.Budget) *httptest.Server {
	b, err := port.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	srv := &httptest.Server{Listener: b, Config: port.NewServer(afterItsSender(handler), transit, slog.New(slog.DiscardHandler))}
	t.Cleanup(srv.Close)
	return srv
}

func (f *fixture) handler() http.Handler {
	return Handler(f.cfg, f.fakeNode, slog.New(slog.DiscardHandler))
}

type reply struct {
	gjson.Result
	header http.Header
}

// searching matches the requests that take a deadline.
var searching = regexp.MustCompile(`^(GET|POST) [^?]*/(search|changes|aggregate)(\?|$)|^GET [^?]*/items([/?]|$)`)

// call is callAsIs, but gives the longest deadline to a search that must succeed and names none.
// The node rightly refuses a page that was not ready in time, as when its core has stood still.
func (f *fixture) call(want int, request, body string, headers ...string) reply {
	f.t.Helper()
	if want == http.StatusOK && searching.MatchString(request) && !strings.Contains(request+body, "deadline_ms") {
		path, params, _ := strings.Cut(request, "?")
		request = strings.TrimSuffix(path+"?"+clustertest.PatientParam+"&"+params, "&")
	}
	return f.callAsIs(want, request, body, headers...)
}

// callAsIs sends a request such as "GET /search", with the write token unless
// headers, given as name and value in turn, say otherwise.
func (f *fixture) callAsIs(want int, request, body string, headers ...string) reply {
	f.t.Helper()
	method, path, _ := strings.Cut(request, " ")
	req, err := http.NewRequest(method, f.url+strings.TrimPrefix(path, f.url), strings.NewReader(body))
	if err != nil {
		f.t.Fatal(err)
	}
	req.Header.Set("Authorization", "Bearer secret")
	for pair := range slices.Chunk(headers, 2) {
		req.Header.Set(pair[0], pair[1])
	}
	req.Host = req.Header.Get("Host")
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		f.t.Fatal(err)
	}
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	if err != nil || resp.StatusCode != want {
		f.t.Fatalf("%.200s %.200s: got %d %.300s, %v; want %d", request, body, resp.StatusCode, text, err, want)
	}
	r := reply{gjson.ParseBytes(text), resp.Header}
	if strings.Contains(resp.Header.Get("Content-Type"), "json") && !gjson.ValidBytes(text) {
		f.t.Fatalf("%s: not JSON: %s", request, text)
	}
	if want >= 400 && (r.Get("code").Str == "" || r.Get("description").Str == "") {
		f.t.Fatalf("%s: no code and description in %s", request, text)
	}
	return r
}

// want checks paths into the reply against their JSON, given in turn.
func (f *fixture) want(r reply, pairs ...string) {
	f.t.Helper()
	for pair := range slices.Chunk(pairs, 2) {
		if got := r.Get(pair[0]).Raw; got != pair[1] {
			f.t.Errorf("%s is %s, want %s, in %.400s", pair[0], got, pair[1], r.Raw)
		}
	}
}

// feature is at longitude i in the year 2000+i.
func feature(i int) string {
	return fmt.Sprintf(`{"type":"Feature","id":"r%d","geometry":{"type":"Point","coordinates":[%d,0]},`+
		`"properties":{"datetime":"%d-01-01T00:00:00Z","title":"erosion n%[1]d","instruments":["Tool%[4]d"]}}`, i, i%180, 2000+i%100, i%2)
}

func lines(n int) string {
	var b strings.Builder
	for i := range n {
		b.WriteString(feature(i) + "\n")
	}
	return b.String()
}

const (
	items = " /collections/a0000/items"
	bulk  = "POST /collections/a0000/bulk"
)

func (n *fakeNode) AwaitLeader() (bool, error) { return n.follows == nil, nil }
func (n *fakeNode) Forwarder() *forward.Forwarder {
	return cmp.Or(n.follows, forward.New(new(mirror.Errands), alwaysSilent))
}

func alwaysSilent() time.Duration            { return time.Hour }
func (*fakeNode) Pairing() *register.Status  { return nil }
func (*fakeNode) Local() schema.Local        { return schema.Local{} }
func (*fakeNode) Keeps(name, _ uint64) bool  { return name == 1 }
func (*fakeNode) GiveUp(name, _ uint64) bool { return name != 1 }
func (*fakeNode) Shelves() *schema.Shelves   { return nil }

func (n *fakeNode) ChangedSince(snap *store.Snapshot, seq uint64, ids []string) (map[string]bool, error) {
	return n.store.ChangedSince(snap, seq, ids)
}

func (n *fakeNode) LastHidden(ids []string) (map[string]store.GoneHidden, error) {
	return n.store.LastHidden(ids)
}

func (n *fakeNode) LastAudiences(ids []string) (map[string]property.Audience, error) {
	return n.store.LastAudiences(ids)
}
