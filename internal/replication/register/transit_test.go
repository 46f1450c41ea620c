package register

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/replication/rules"
)

func TestALongEntryCrossesAThinLineOnceAndKeepsTheLead(t *testing.T) {
	for _, size := range []int{60_000, 140_000, 250_000} {
		w, a, b := calm(t, 6, 0)
		w.uplink.rate = 350_000
		acked := w.acked
		w.must("a write", a.write(size) == nil)
		w.run(50 * time.Millisecond)
		w.must("a short one behind it", a.write(1) == nil)
		w.must("both as soon as the line allows", w.until(w.uplink.timeFor(6*size)+retryLeast, func() bool { return w.acked == acked+2 }))
		w.run(10 * time.Second)
		w.must("one copy for each witness", w.uplink.messages == 6)
		w.must("no take-over", b.Stats().Wins == 0)
	}
}

func TestALongEntryThatIsLostIsSentAgain(t *testing.T) {
	w, a, _ := calm(t, 6, 0)
	w.isolate(a, w.witnesses...)
	acked := w.acked
	w.must("a write", a.write(140_000) == nil)
	w.run(100 * time.Millisecond)
	clear(w.cut)
	w.must("its acknowledgement", w.until(transitMost+renewEvery, func() bool { return w.acked > acked }))
}

// growManifest has the next Append to each witness carry a long delta, and another whenever that has said that it lacks it.
func (w *world) growManifest(size int) {
	sent, held := map[*witness]bool{}, map[*witness]bool{}
	w.cover = func(v *witness, m *Message) func(Key, *Message) *Message {
		if m.Kind == Append && !sent[v] {
			m.Delta, sent[v] = make([]byte, size), true
		}
		return func(from Key, m *Message) *Message {
			if held[v] = held[v] || len(m.Delta) > 0; held[v] || m.Kind != Append {
				return v.hear(from, m)
			}
			lacks := m.From
			m.Kind, m.From, sent[v] = Ask, 0, false
			reply := v.hear(from, m)
			reply.Lacks = lacks
			return reply
		}
	}
}

func TestALongManifestCrossesAThinLineOnceAndKeepsTheLead(t *testing.T) {
	const size = 130_000
	w, a, b := calm(t, 6, 0)
	w.uplink.rate = 350_000
	w.growManifest(size)
	acked := w.acked
	w.must("a write", a.write(1) == nil)
	w.must("it as soon as the line allows", w.until(w.uplink.timeFor(6*size)+retryLeast, func() bool { return w.acked > acked }))
	w.run(10 * time.Second)
	w.must("one copy for each witness", w.uplink.messages == 6)
	w.must("no take-over", b.Stats().Wins == 0)
}

func TestWitnessesTakeTurnsOnAThinLine(t *testing.T) {
	const size = 130_000
	for _, rate := range []int{30_000, 100_000} {
		for down := range 3 {
			w, a, b := calm(t, 6, 0)
			w.uplink.rate = rate
			w.isolate(a, w.witnesses[:down]...)
			a.NoteThinLine(0)
			acked := w.acked
			w.must("a write", a.write(size) == nil)
			w.must("its acknowledgement", w.until(w.uplink.timeFor(6*size)+2*sweepEvery, func() bool {
				w.must("one copy on the line", w.uplink.busyTo <= w.now+w.uplink.timeFor(size*3/2))
				return w.acked > acked
			}))
			w.must("no take-over", b.Stats().Wins == 0)
		}
	}
}

func TestALineIsThinFromSlowAppendsToAQuickOne(t *testing.T) {
	w, a, _ := calm(t, 6, 0)
	for _, rate := range []int{5_000_000, 150_000, 5_000_000} {
		w.uplink.rate = rate
		w.must("a write", a.write(130_000) == nil)
		w.run(time.Minute)
		w.must("a verdict by the last write", a.ThinLine(w.clock()) == (rate < wideRate))
	}
	a.NoteThinLine(0)
	w.must("an end of the verdict", !a.ThinLine(w.clock().Add(thinTime)))
}

const slowTime = 8 * time.Second

// slowWitnessStopsWrites reports whether a long write, or a short one after it, waits for one slow witness on a thin line.
func slowWitnessStopsWrites(t *testing.T, slow, uploadRate int) bool {
	w, a, _ := calm(t, 6, 0)
	w.uplink.rate, w.slow = 450_000, w.witnesses[slow]
	a.NoteThinLine(uploadRate)
	size, limit := 100_000, rules.ReplyTime
	for range 20 {
		acked := w.acked
		w.must("a write", a.write(size) == nil)
		if !w.until(limit, func() bool { return w.acked > acked }) {
			return true
		}
		w.run(renewEvery / 2)
		size, limit = 1, retryLeast
	}
	return false
}

func TestOneSlowWitnessStopsNoWriteOnAThinLine(t *testing.T) {
	for slow := range 6 {
		if slowWitnessStopsWrites(t, slow, 190_000) {
			t.Errorf("writes waited for witness %d", slow)
		}
	}
}

func TestKnownSlowWitnessThatHasTheFirstTurnOnALineOfUnknownRate(t *testing.T) {
	stops := 0
	for slow := range 6 {
		if slowWitnessStopsWrites(t, slow, 0) {
			stops++
		}
	}
	if stops != 1 {
		t.Fatalf("%d of the witnesses can stop writes, and the known issues say that only the first can", stops)
	}
}

func TestKnownSlowWitnessThatCostsALongWriteItsTimeOnAThinnerLine(t *testing.T) {
	inTime := func(slow int) bool {
		w, a, _ := calm(t, 6, 0)
		if w.uplink.rate = 200_000; slow >= 0 {
			w.slow = w.witnesses[slow]
		}
		a.NoteThinLine(150_000)
		acked := w.acked
		w.must("a write", a.write(100_000) == nil)
		return w.until(3*time.Second, func() bool { return w.acked > acked })
	}
	if !inTime(-1) {
		t.Fatal("the write is late with no slow witness")
	}
	if !slices.ContainsFunc([]int{0, 1, 2, 3, 4, 5}, func(slow int) bool { return !inTime(slow) }) {
		t.Fatal("no slow witness makes the write late, and the known issues say that one can")
	}
}
