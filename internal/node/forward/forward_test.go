package forward

import (
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/model/idset"
	"tidewater/internal/node/port/arrival"
	"tidewater/internal/node/writeorder"
	"tidewater/internal/replication/mirror"
)

// line is one direction of a connection.
type line struct {
	to    *mirror.Errands
	back  *line
	delay atomic.Int64
}

func (l *line) Close() {}

func (l *line) Send(body []byte) {
	time.AfterFunc(time.Duration(l.delay.Load()), func() { l.to.Received(l.back, body) })
}

func alwaysSilent() time.Duration { return time.Hour }

type client struct {
	writeorder.Unknown
	hungUp, contended bool
}

func (*client) Serial() uint64            { return 1 }
func (c *client) HungUpBy(time.Time) bool { return c.hungUp }
func (c *client) Contended()              { c.contended = true }

func TestAForwardedWriteThatWasGivenUpCannotUndoALaterOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ends [2]mirror.Errands
		follower := New(&ends[0], alwaysSilent)
		time.Sleep(time.Hour) // so the clocks differ
		leader, there := New(&ends[1], alwaysSilent), &line{to: &ends[1]}
		there.back = &line{to: &ends[0], back: there}
		there.delay.Store(int64(40 * time.Millisecond))
		there.back.delay.Store(int64(40 * time.Millisecond))
		ends[0].Opened(there)
		ends[1].Opened(there.back)

		var order writeorder.Order
		var stored atomic.Value
		write := func(p *writeorder.Place, value string) error {
			defer p.Leave()
			return p.InTurn(idset.Of([]uint64{1}), false, func(func()) error { stored.Store(value); return nil })
		}
		leader.Serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			place := order.Join(Of(r).Origin())
			if string(body) == "listed meanwhile" {
				time.Sleep(time.Second)
				listing := order.Join(arrival.Window{Latest: time.Now()}, writeorder.Unknown{})
				listing.Fence()
				listing.Leave()
			}
			if string(body) == "slow" {
				time.Sleep(5 * time.Second)
			}
			if write(place, string(body)) != nil {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
		}))
		now := func() arrival.Window {
			return arrival.Window{Earliest: time.Now(), Latest: time.Now(), Noticed: time.Now()}
		}
		direct := func(value string) {
			if err := write(order.Join(now(), writeorder.Unknown{}), value); err != nil {
				t.Fatal(err)
			}
			time.Sleep(80 * time.Millisecond) // its round trip to the follower
		}
		from := new(client)
		forward := func(value string, arrived arrival.Window) (*Reply, error) {
			return follower.Send(Request{Method: http.MethodPut, URI: "/", Body: []byte(value)}, arrived, from)
		}

		direct("first")
		if reply, err := forward("next", now()); err != nil || reply.Status != http.StatusOK || stored.Load() != "next" {
			t.Fatalf("a write that followed another: %+v, %v", reply, err)
		}

		unread := now()
		time.Sleep(time.Second)
		direct("later")
		if reply, err := forward("unread", unread); err != nil || reply.Status == http.StatusOK || stored.Load() != "later" {
			t.Errorf("a write that lay unread at the follower: %+v, %v", reply, err)
		}

		there.delay.Store(int64(time.Millisecond))
		there.back.delay.Store(int64(time.Millisecond))
		for _, from.hungUp = range []bool{true, false} {
			time.Sleep(2 * staleAfter)
			vague := now()
			vague.Earliest = vague.Earliest.Add(-5 * time.Millisecond)
			if err := write(order.Join(now(), writeorder.Unknown{}), "just before"); err != nil {
				t.Fatal(err)
			}
			if _, err := forward("in turn", vague); err != nil || (stored.Load() == "in turn") == from.hungUp || !from.contended {
				t.Errorf("a write that is dated loosely, from %+v, left %q: %v", from, stored.Load(), err)
			}
		}

		if _, err := forward("listed meanwhile", now()); err != nil || stored.Load() != "listed meanwhile" {
			t.Errorf("a write that a listing passes on each of its journeys left %q: %v", stored.Load(), err)
		}

		there.delay.Store(int64(10 * time.Second))
		if _, err := forward("held up", now()); !errors.Is(err, errSilent) {
			t.Fatal(err)
		}
		direct("last")
		if time.Sleep(time.Minute); stored.Load() != "last" {
			t.Errorf("a write that the link held up left %q", stored.Load())
		}

		there.delay.Store(0)
		if _, err := forward("slow", now()); !errors.Is(err, errSilent) {
			t.Fatal(err)
		}
		reply, err := forward("the same connection's next", now())
		if time.Sleep(time.Minute); err != nil || reply.Status != http.StatusOK || stored.Load() == "slow" {
			t.Errorf("a write that the leader was slow to begin left %q: %+v, %v", stored.Load(), reply, err)
		}
	})
}
