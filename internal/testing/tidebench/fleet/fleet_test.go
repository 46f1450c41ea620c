package fleet

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/testing/tidebench/gauge"
	"tidewater/internal/testing/tidebench/hosts"
	"tidewater/internal/testing/tidebench/testbed"
)

func TestBadStepsAreRefused(t *testing.T) {
	if steps, err := ParseSteps([]string{"up", "7/field:9,rare/20.5/2m"}); err != nil || steps[1] != (Step{"trial 7", 7, "field:9,rare", 20.5, 2 * time.Minute}) {
		t.Error(steps, err)
	}
	for _, line := range []string{"run", "load/1", "load/x", "load/02", "7/field/20", "0/field/20/2m", "7/fjord/20/2m", "7/field/NaN/2m", "7/field/20/2", "7/field/20/2m/1", "7/field/1/1s 7/rare/1/1s"} {
		if _, err := ParseSteps(strings.Fields(line)); err == nil {
			t.Errorf("%q was taken", line)
		}
	}
}

func TestOnlyTheRunsSecretIsAnswered(t *testing.T) {
	mux := http.NewServeMux()
	newCaller(1, "kelp").handle(mux, "/", func(*http.Request, []byte) ([]byte, error) { return []byte("keys"), nil })
	for _, secret := range []string{"", "kel", "kelp"} {
		request, reply := httptest.NewRequest(http.MethodPost, "/", nil), httptest.NewRecorder()
		request.Header.Set("Authorization", secret)
		if mux.ServeHTTP(reply, request); (reply.Body.String() == "keys") != (secret == "kelp") {
			t.Errorf("%q got %q", secret, reply.Body)
		}
	}
}

func TestAPartIsHandedOutAgainAndCountsOnce(t *testing.T) {
	s := &scan{parts: make([]handed, 2), shares: make(chan []byte, 2)}
	if a, b, c := s.next(scanned{}), s.next(scanned{}), s.next(scanned{}); a != 0 || b != 1 || c != -1 {
		t.Fatal(a, b, c)
	}
	s.parts[1].at = time.Now().Add(-time.Hour)
	if again := s.next(scanned{0, []byte{0}}); again != 1 {
		t.Errorf("a lost machine's part was not handed out again: %d", again)
	}
	s.next(scanned{1, []byte{1}})
	if next := s.next(scanned{1, []byte{1}}); next != -1 || len(s.shares) != 2 {
		t.Error(next, len(s.shares))
	}
}

func TestOnlyANewMachinesArchivesWithoutMirrorsCountAsEmptied(t *testing.T) {
	list, all := []hosts.Host{{Name: "filled"}, {Name: "new"}, {Name: "lost"}}, make([]seen, 3)
	all[0].Filled = true
	nodes := []testbed.Node{{URL: "http://filled:1"}, {URL: "http://new:1"}, {URL: "http://new:2", MirrorURL: "http://filled:2"}, {URL: "http://lost:1"}}
	if got := emptied(nodes, list, all, []string{"lost"}); !slices.Equal(got, []int{1}) {
		t.Errorf("got %v", got)
	}
}

// Ten servers work for 10, 20... 100 s, and are idle from then on.
func TestAPhaseGivesItsTailAndTheTimeUntilThen(t *testing.T) {
	began := &mark{At: time.Unix(1e9, 0)}
	ended := &mark{Name: "load ends", At: began.At.Add(100 * time.Second)}
	var list []hosts.Host
	var all []seen
	for i := range 10 {
		work := float64(10 + 10*i)
		done := began.At.Add(time.Duration(work) * time.Second)
		list = append(list, hosts.Host{Name: string(rune('a' + i))})
		all = append(all, seen{report: report{At: ended.Name, Since: done}, history: []moment{
			{At: began.At}, {done, gauge.Reading{gauge.Programs: work}}, {ended.At.Add(time.Second), gauge.Reading{gauge.Programs: work, gauge.Idle: 101 - work}},
		}})
	}
	times := timesOf(list, began, ended, all)
	got := strings.Join(strings.Fields(times.phases(phase{"done", times.ready})+times.last(nil)), " ")
	if want := "done 50 90 100 60 0 0 0 40 0 0 0 0 0.0 0.0 0.0 j took 100 s"; !strings.Contains(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestAChairThatWasCutOffCallsNobodyLost(t *testing.T) {
	kept, _ := openMarks(vfs.OS(t.TempDir()))
	r := newRoll(nil, []hosts.Host{{Name: "d", Driver: true}, {Name: "a"}, {Name: "b"}, {Name: "c"}}, 0, time.Minute, kept)
	pass := func(d time.Duration) {
		r.heard, r.woke = r.heard.Add(-d), r.woke.Add(-d)
		for i := range r.seen {
			r.seen[i].heard = r.seen[i].heard.Add(-d)
		}
	}
	hearFirst := func(machines int, at string) (a answer) {
		for host := range machines {
			a = r.hear(t.Context(), report{Host: host, At: at})
		}
		return a
	}
	hearFirst(4, "")
	pass(2 * time.Minute)
	end := meeting{name: "load ends", deadline: time.Now().Add(time.Hour)}
	a := hearFirst(3, end.name)
	if all, _ := r.due(end); a.Lost != nil || all != nil {
		t.Errorf("it has given up on %v, or ended the step", a.Lost)
	}
	for range 2 {
		pass(20 * time.Second)
		hearFirst(3, end.name)
	}
	if all, lost := r.due(end); all == nil || len(lost) != 1 {
		t.Errorf("it still waits for a silent machine: %v", lost)
	}
}
