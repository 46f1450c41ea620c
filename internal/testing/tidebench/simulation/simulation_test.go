package simulation

import (
	"encoding/json"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/local/corpus"
	"tidewater/internal/testing/links"
	"tidewater/internal/testing/tidebench/abridged"
	"tidewater/internal/testing/tidebench/driver"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var small *abridged.Corpus

func TestMain(m *testing.M) {
	dir := must(os.MkdirTemp("", "abridged"))
	defer os.RemoveAll(dir)
	must(0, abridged.Make(abridged.Spec{Corpus: corpus.Spec{Name: corpus.Field, Seed: 3, Archives: 16, Records: 16_000}, Searches: 200}, dir, func() {}))
	small = must(abridged.Open(dir))
	defer small.Close()
	m.Run()
}

var brief = Plan{Rate: 100, Writes: 1, Lead: 2 * time.Second, Warmup: time.Second, Duration: 2 * time.Second}

func setUp(t *testing.T, profile string, mirrored bool) *Alliance {
	a := must(New(small, must(links.Parse(profile)).World(1, abridged.BySize(small.Corpus)), mirrored, 1))
	t.Cleanup(func() { must(0, a.Close()) })
	if err := a.SetUp(t.Context(), 20*time.Second); err != nil {
		t.Fatal(err)
	}
	return a
}

func play(t *testing.T, a *Alliance, plan Plan) *Result {
	r, err := a.Run(t.Context(), plan)
	if err != nil {
		t.Fatal(err)
	}
	if r.All.Wrong > 0 || r.All.Checked != r.All.Sent || r.All.Sent == 0 {
		t.Fatal(r)
	}
	return r
}

func TestDistanceAloneSpoilsNothingAndCutLinesDo(t *testing.T) {
	if r := play(t, setUp(t, "sites", false), brief); r.All.Good != 1 || r.Upserts.Acked != 1 || r.All.Latency.P99 < 200 || r.Timed.Nodes.Dropped > 0 ||
		r.SentASearch["ask"].Messages < r.All.Asked/2 || r.SentASearch["ask"].Messages > r.All.Asked*1.1 || r.Upkeep["gossip"].Bytes == 0 {
		t.Error(r)
	}
	if r := play(t, setUp(t, "thin,healthy,lossless,cut=40", false), brief); r.All.Good > .9 || r.Timed.Nodes.Dropped == 0 || r.Timed.Nodes.Most > 20e6/8/40*3 {
		t.Error(r)
	}
}

func TestMirrorsAnswerForStoppedNodes(t *testing.T) {
	var good []float64
	for _, mirrored := range []bool{false, true} {
		a, plan := setUp(t, "sites", mirrored), brief
		plan.Writes, plan.Lead = 0, 35*time.Second
		for _, node := range abridged.BySize(small.Corpus)[:2] {
			a.machines[node].stop(node%2 == 0)
		}
		good = append(good, play(t, a, plan).All.Good)
	}
	if good[0] > .9 || good[1] < .99 {
		t.Errorf("good without mirrors and with them: %v", good)
	}
}

func TestARunIsTheSameOnAnyCores(t *testing.T) {
	var results []string
	for _, cores := range []int{1, 4} {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(cores))
		a := setUp(t, "profile,nat=20", true)
		a.Stop(.1)
		results = append(results, string(must(json.Marshal(play(t, a, brief)))))
	}
	if results[0] != results[1] {
		t.Errorf("%s\n%s", results[0], results[1])
	}
}

func TestAPageThatLacksARecordIsWrong(t *testing.T) {
	a := setUp(t, "sites", false)
	r := &run{Alliance: a, planners: a.running(), searching: arrivals{rate: 50}}
	must(0, a.advance(t.Context(), time.Second, r.send))
	must(0, a.advance(t.Context(), time.Second, nil))
	s := r.searches[slices.IndexFunc(r.searches, func(s *search) bool { return len(s.result.Hits) > 1 })]
	s.result.Hits = s.result.Hits[1:]
	report := a.assess(driver.NewLog(driver.Plan{Duration: time.Second}), r.searches[0].sent, r.searches, nil)
	if report.All.Wrong != 1 || !strings.Contains(fmt.Sprint(report.Wrong), "lacks") {
		t.Error(report)
	}
}

func TestKeepersBorrowLayersOnlyDuringTheSetUp(t *testing.T) {
	a := setUp(t, "sites", false)
	kept := func() (held int64, fetched uint64) {
		for _, m := range a.running() {
			stats := m.member.Gossip.Stats().Kept
			held, fetched = held+stats.Bytes, fetched+stats.BytesReceived
		}
		return held, fetched
	}
	held, atFirst := kept()
	play(t, a, Plan{Rate: 10, Writes: 100, Lead: 5 * time.Second, Duration: time.Second})
	if _, later := kept(); atFirst > uint64(held)/2 || later <= atFirst {
		t.Errorf("keepers held %d bytes after the set-up, and had received %d. After writes they had received %d", held, atFirst, later)
	}
}
