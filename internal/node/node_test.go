package node

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/node/core"
	"tidewater/internal/search/coverage"
	"tidewater/internal/search/planner"
	"tidewater/internal/summary/manifest"
)

func TestASearchNamesTheNodeThatIgnoresItByItsDeadline(t *testing.T) {
	inAlliance(t, 4, func(t *testing.T, a *alliance) {
		req := searchFor("dune", a.machines[1].mustWrite(put("dune", "near")), a.machines[2].mustWrite(put("dune", "far")))
		a.isolate(2)
		began := time.Now()
		r := a.machines[0].node().Search(t.Context(), req)
		if took := time.Since(began); took >= req.Deadline || r.Coverage.Status != coverage.Partial || !slices.Equal(idsOf(r), []string{"near"}) ||
			!slices.Equal(r.Coverage.Missing, []coverage.Missing{{Archive: "a0002", Reason: coverage.TimedOut}}) {
			t.Errorf("after %v it found %v, with %+v", took, idsOf(r), r.Coverage)
		}
	})
}

func TestASearchThatIsGivenUpEndsAtOnceAndIsNotComplete(t *testing.T) {
	inAlliance(t, 4, func(t *testing.T, a *alliance) {
		req := searchFor("dune", a.machines[2].mustWrite(put("dune", "r")))
		ctx, cancel := context.WithTimeout(t.Context(), oneWay)
		defer cancel()
		began := time.Now()
		if r := a.machines[0].node().Search(ctx, req); time.Since(began) != oneWay || r.Coverage.Status == coverage.Complete {
			t.Errorf("after %v it gave %+v", time.Since(began), r.Coverage)
		}
	})
}

func TestANodeWithAnOldDiskShowsNoRecordsAndSaysWhy(t *testing.T) {
	inAlliance(t, 4, func(t *testing.T, a *alliance) {
		m := a.machines[0]
		m.mustWrite(put("dune", "old"))
		old := m.disk.Clone()
		token := m.mustWrite(put("dune", "new"))
		if err := m.stop(); err != nil {
			t.Fatal(err)
		}
		m.disk = old
		m.start()
		time.Sleep(time.Minute)

		unready := m.node().Ready()
		if _, err := m.node().Snapshot(); err == nil || unready == nil || !strings.Contains(m.logged(), "accept-loss") {
			t.Errorf("a snapshot gave %v, and readiness %v", err, unready)
		}
		if _, err := write(t.Context(), m.node(), put("dune", "more")); err == nil {
			t.Error("it took a write")
		}
		for _, asked := range a.machines[:2] {
			for _, req := range []planner.Request{searchFor("dune"), searchFor("dune", token)} {
				if r := asked.node().Search(t.Context(), req); r.Coverage.Status == coverage.Complete || len(r.Hits) > 0 {
					t.Errorf("%d found %v, with %+v", asked.id, idsOf(r), r.Coverage)
				}
			}
		}
	})
}

func TestMembersAndTheLogFollowANodeThatStopsAndReturns(t *testing.T) {
	inAlliance(t, 4, func(t *testing.T, a *alliance) {
		watcher, m := a.machines[0], a.machines[1]
		var highest uint64
		seen := func() Member {
			member := watcher.node().Members()[m.id]
			if member.Version < highest {
				t.Fatalf("the version fell from %d to %d", highest, member.Version)
			}
			highest = member.Version
			return member
		}
		m.mustWrite(put("dune", "a", "b"))
		own := m.node().Members()[m.id].Version
		a.eventually("the write is seen", func() bool { s := seen(); return s.Version >= own && s.Fresh && s.Synced && s.Records == 2 })
		if err := m.stop(); err != nil {
			t.Fatal(err)
		}
		time.Sleep(manifest.Lease + 2*silenceEvery)
		if s := seen(); s.Fresh || s.Link.State != wire.Down || s.Records != 2 {
			t.Errorf("a stopped member is shown as %+v", s)
		}
		m.start()
		if again := m.node().Members()[m.id].Version; again < own {
			t.Errorf("its own version fell from %d to %d", own, again)
		}
		a.eventually("it is fresh", func() bool { return seen().Fresh })
		time.Sleep(2 * silenceEvery)
		for _, line := range []string{`went silent" archives=a0001 `, `returned" archives=a0001 `, "answering and taking writes"} {
			if n := strings.Count(watcher.logged(), line); n != 1 {
				t.Errorf("the log has %q %d times", line, n)
			}
		}
	})
}

func TestGarbageFromAPeerIsCountedAndCannotFloodTheLog(t *testing.T) {
	inAlliance(t, 3, func(t *testing.T, a *alliance) {
		const messages = 1000
		m := a.machines[0]
		for range messages {
			m.node().receive(wire.ReturnAddress{Machine: 1}, wire.Ask, []byte{0xff})
		}
		if counted, lines := m.node().meters.rejected.Get(), strings.Count(m.logged(), "rejected a message"); counted != messages || lines == 0 || lines > messages/10 {
			t.Errorf("%d were counted, and %d logged", counted, lines)
		}
	})
}

func TestRunEndsWithTheFirstCauseToStop(t *testing.T) {
	inAlliance(t, 3, func(t *testing.T, a *alliance) {
		p := a.machines[0].running.Load()
		p.askRestart(errors.New("the first"))
		p.askRestart(errors.New("the second"))
		if err := <-p.ended; !errors.Is(err, core.ErrRestart) || !strings.Contains(err.Error(), "the first") {
			t.Errorf("Run gave %v", err)
		}
		p.ended <- nil
	})
}

func TestARosterStepWaitsALittleForTheOneBefore(t *testing.T) {
	inAlliance(t, 4, func(t *testing.T, a *alliance) {
		n := a.machines[0].node()
		move := func(addr string) []byte {
			return a.Step(roster.Step{Action: roster.Move, Archive: "a0003", Addr: addr})
		}
		first, second := move("one.invalid:1"), move("two.invalid:1")
		a.isolate(0)
		if err := n.SubmitRoster(first); err != nil {
			t.Fatal(err)
		}
		began := time.Now()
		if err := n.SubmitRoster(second); !errors.Is(err, roster.ErrUnsettled) || time.Since(began) < time.Second || time.Since(began) > 5*time.Second {
			t.Errorf("with nobody else storing the first, the second gave %v after %v", err, time.Since(began))
		}
		a.heal()
		a.eventually("the second is taken", func() bool { return n.SubmitRoster(second) == nil })
		for _, m := range a.machines {
			a.eventually("it spreads", func() bool { return m.node().Chain().Current().Version() == a.Roster.Version() })
		}
	})
}

func TestARemovedNodeAnswersOnlyAnExportOfItsOwnArchive(t *testing.T) {
	inAlliance(t, 4, func(t *testing.T, a *alliance) {
		m := a.machines[3]
		m.mustWrite(put("dune", "a", "b", "c"))
		if err := m.node().SubmitRoster(a.Step(roster.Step{Action: roster.Remove, Archive: "a0003"})); err != nil {
			t.Fatal(err)
		}
		req := searchFor("dune")
		req.Explain, req.Page.Limit, req.Page.Count = true, 2, true
		r := m.node().Search(t.Context(), req)
		if c := r.Coverage; c.Status != coverage.Refused || len(r.Hits) > 0 || len(c.Missing) != 4 || len(c.EligibleArchives) != 4 || !strings.Contains(r.Refusal, "export --archive a0003") {
			t.Errorf("a search of all gave %q, with %+v", r.Refusal, c)
		}
		req.Archives.Only = []string{"a0003"}
		if r = m.node().Search(t.Context(), req); r.Coverage.Status != coverage.Refused {
			t.Errorf("a search that is no export gave %+v, though the archive may have another node", r.Coverage)
		}
		req.After = []planner.Token{{Archive: "a0003"}}
		r = m.node().Search(t.Context(), req)
		if r.Coverage.Status != coverage.Complete || !slices.Equal(idsOf(r), []string{"a", "b"}) || !r.More || r.Count != 3 {
			t.Errorf("a search of its own gave %v of %d, %q, with %+v", idsOf(r), r.Count, r.Refusal, r.Coverage)
		}
	})
}
