package writeorder

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/model/idset"
	"tidewater/internal/node/port/arrival"
)

func exactly(at time.Time) arrival.Window {
	return arrival.Window{Earliest: at, Latest: at, Noticed: at}
}

func TestTheOrderForgetsOnlyWhatNoRequestNeedsAndRefusesWhatIsOlder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var o Order
		join := func(at time.Time) *Place { return o.Join(exactly(at), Unknown{}) }
		write := func(p *Place, id uint64) error {
			defer p.Leave()
			return p.InTurn(idset.Set{id}, false, func(func()) error { return nil })
		}
		began := time.Now()
		clear, overtaken := join(began), join(began)
		for id := range uint64(100) {
			time.Sleep(time.Second)
			if err := write(join(time.Now()), id); err != nil {
				t.Fatal(err)
			}
		}
		if got := [2]error{write(clear, 1000), write(overtaken, 0)}; got[0] != nil || !errors.Is(got[1], ErrOvertaken) {
			t.Errorf("the slow writes got %v", got)
		}
		if err := write(join(time.Now()), 0); err != nil || len(o.finished) > 20 {
			t.Errorf("%v, and %d writes are remembered", err, len(o.finished))
		}
		if err := write(join(began), 1); !errors.Is(err, ErrOvertaken) {
			t.Errorf("a request from before all that is remembered got %v", err)
		}
	})
}

func TestOnlyWritesThatReadWaitForAQueuedOneToEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var o Order
		var order []string
		join := func() *Place {
			time.Sleep(time.Millisecond)
			return o.Join(exactly(time.Now()), Unknown{})
		}
		write := func(p *Place, name string, reads bool, during func(queued func())) {
			go func() {
				defer p.Leave()
				if p.InTurn(idset.Set{1}, reads, func(queued func()) error {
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
type gone struct{ Unknown }

func (gone) HungUpBy(time.Time) bool { return true }

func TestAWriteThatMayBeTheOlderDoesNotGoSecond(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		earliest, latest, noticed time.Duration // after the arrival of the write that went first
		from                      Origin
		refused                   bool
	}{
		"later":                           {1, time.Hour, time.Hour, gone{}, false},
		"earlier, however little":         {-1, -1, ms, Unknown{}, true},
		"concurrent":                      {-ms, ms, ms, Unknown{}, false},
		"concurrent, and abandoned":       {-ms, ms, ms, gone{}, true},
		"overlapping, during a pause":     {-ms, ms, 2 * Glance, Unknown{}, true},
		"overlapping, and slow to arrive": {-ms, 2 * Glance, 0, Unknown{}, true},
	} {
		var o Order
		write := func(a arrival.Window, from Origin) error {
			p := o.Join(a, from)
			defer p.Leave()
			return p.InTurn(idset.Set{1}, false, func(func()) error { return nil })
		}
		at := time.Now()
		first := write(exactly(at), Unknown{})
		second := write(arrival.Window{Earliest: at.Add(c.earliest), Latest: at.Add(c.latest), Noticed: at.Add(c.noticed)}, c.from)
		if first != nil || errors.Is(second, ErrOvertaken) != c.refused {
			t.Errorf("%s: the writes got %v and %v", name, first, second)
		}
	}
}

// line is a connection that counts the contention which its writes meet.
type line struct {
	Unknown
	number    uint64
	contended int
}

func (l *line) Serial() uint64 { return l.number }
func (l *line) Contended()     { l.contended++ }

func TestOnlyWritesOfOneRecordByTwoConnectionsAtOnceContend(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var o Order
		a, b := &line{number: 1}, &line{number: 2}
		for i, step := range []struct {
			after     time.Duration
			from      *line
			id        uint64
			contended int
		}{{0, a, 1, 0}, {1, a, 1, 0}, {0, b, 2, 0}, {1, b, 1, 1}, {Glance, a, 1, 1}} {
			time.Sleep(step.after)
			p := o.Join(exactly(time.Now()), step.from)
			err := p.InTurn(idset.Set{step.id}, false, func(func()) error { return nil })
			if p.Leave(); err != nil || a.contended+b.contended != step.contended {
				t.Errorf("after write %d: %v, and %d have contended", i, err, a.contended+b.contended)
			}
		}
	})
}

func TestAWriteThatIsHeldInItsTurnIsNotOvertaken(t *testing.T) {
	for want, refusal := range map[string]error{"held later": nil, "later": errors.New("overloaded")} {
		synctest.Test(t, func(t *testing.T) {
			var o Order
			var order []string
			write := func(p *Place, name string) error {
				defer p.Leave()
				return p.InTurn(idset.Set{1}, false, func(func()) error { order = append(order, name); return nil })
			}
			held, outcome := o.Join(exactly(time.Now()), Unknown{}), make(chan error)
			held.Hold(func() error { time.Sleep(time.Second); return refusal })
			go func() { outcome <- write(held, "held") }()
			time.Sleep(time.Second / 2)
			later := write(o.Join(exactly(time.Now()), Unknown{}), "later")
			if first := <-outcome; later != nil || !errors.Is(first, refusal) || strings.Join(order, " ") != want {
				t.Errorf("they got %v and %v, in the order %q", first, later, order)
			}
		})
	}
}
