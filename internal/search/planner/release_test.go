package planner

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/transport/ask"
)

// lingeringWorld has a match at members 1 and 3, and none at 2. With no manifests, all are asked.
func lingeringWorld(t *testing.T) (*world, Request) {
	w := newWorld(t, 4, 1)
	w.add(1, "a", 1, "kelp")
	w.add(3, "b", 2, "kelp")
	req := w.request("kelp", 10)
	req.Linger = true
	return w, req
}

// sent returns the requests that the planner sends while do runs.
func (w *world) sent(do func()) (to []wire.MachineID, requests []ask.Request) {
	w.mail = nil
	do()
	for _, l := range w.mail {
		req, err := ask.ParseRequest(l.body)
		must(w.t, err)
		to, requests = append(to, l.to), append(requests, req)
	}
	return to, requests
}

func TestAnOwnerThatDoesNotRecallIsToldUnlessItIsSeenToHoldNothing(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*world, *Request)
		want   []wire.MachineID
	}{
		"no hits":       {func(*world, *Request) {}, []wire.MachineID{1, 3}},
		"no reply":      {func(w *world, _ *Request) { w.owners[2].paused = true }, []wire.MachineID{1, 2, 3}},
		"a late reply":  {func(w *world, _ *Request) { w.owners[2].delay = time.Second }, []wire.MachineID{1, 2, 3}},
		"hits left out": {func(_ *world, req *Request) { req.Undeleted = time.Second }, []wire.MachineID{0, 1, 2, 3}},
		"asked twice": {func(w *world, _ *Request) {
			w.owners[2].delay = 10 * time.Millisecond
			w.owners[1].before = func(int) { w.planner.LinkDown(2) }
		}, []wire.MachineID{1, 2, 3}},
		"a hedge": {func(w *world, _ *Request) { w.copy(1).delay = time.Second }, []wire.MachineID{1, 3, wire.NodeID(1).Machine(1)}},
	} {
		w, req := lingeringWorld(t)
		c.change(w, &req)
		r := w.run(req).Finish(w.now)
		w.owners[2].paused = false
		if to, _ := w.sent(r.Release); !slices.Equal(slices.Sorted(slices.Values(to)), c.want) {
			t.Errorf("with %s, %v are told; want %v", name, to, c.want)
		}
	}
}

func TestABusyPlannerSendsFewReleasesToOwnersThatRecall(t *testing.T) {
	w, req := lingeringWorld(t)
	for _, o := range w.owners {
		o.alter = func(_ ask.Op, reply *ask.Reply) { reply.Recalls = true }
	}
	began, told := w.now.Mono, 0
	for i := range 1000 {
		r, _ := w.search(req)
		to, _ := w.sent(r.Release)
		if told += len(to); i == 0 && told != 2 {
			t.Errorf("a quiet planner told %v", to)
		}
	}
	limit := promptCancels(len(w.owners))
	if most := limit.Burst + int64(float64(limit.PerSecond)*(w.now.Mono-began).Seconds()); int64(told) > most || told > 1000 {
		t.Errorf("%d releases were sent, want at most %d", told, most)
	}
}

func TestNoAskIsReleasedBeforeItsClientHasThePage(t *testing.T) {
	w, req := lingeringWorld(t)
	// search returns the first ask of a search, and its release.
	search := func() (ask.Request, func()) {
		var s *Search
		_, asks := w.sent(func() {
			s = w.start(req)
			s.Step(w.now)
		})
		return asks[0], s.Finish(w.now).Release
	}
	slow, releaseSlow := search()
	quick, releaseQuick := search()
	releaseQuick()
	recall := func(planner uint64) (cancels []ask.Request) {
		body := (&ask.Request{Op: ask.OpRecall, Released: ask.Released{Planner: planner}, Asks: []uint64{slow.ID, quick.ID, quick.ID + 9<<callBits}}).Append(nil)
		_, cancels = w.sent(func() { must(t, w.planner.Recall(1, body)) })
		return cancels
	}
	if got := recall(slow.Released.Planner); len(got) != 1 || !slices.Equal(got[0].Asks, []uint64{quick.ID}) || got[0].Released.Below > slow.ID {
		t.Errorf("of %d and %d only the second is released, but the planner says %+v", slow.ID, quick.ID, got)
	}
	if got := recall(slow.Released.Planner + 1); got != nil {
		t.Errorf("it speaks for another process: %+v", got)
	}
	next, releaseNext := search()
	if next.Released.Below > slow.ID {
		t.Errorf("the next ask releases all below %d, and so %d", next.Released.Below, slow.ID)
	}
	releaseSlow()
	releaseNext()
	forgotten, _ := search()
	if forgotten.Released.Below <= next.ID || forgotten.Released.Below > forgotten.ID {
		t.Errorf("ask %d releases all below %d, after %d was released", forgotten.ID, forgotten.Released.Below, next.ID)
	}
	w.now = w.now.Add(longestLinger + time.Second)
	if last, _ := search(); last.Released.Below <= forgotten.ID {
		t.Error("a search that was never released holds back the later ones for ever")
	}
}
