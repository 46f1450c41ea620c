package mirror

import (
	crand "crypto/rand"
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/roster"
	"tidewater/internal/replication/datadir"
)

// countedConn fails its test at the hundredth message.
type countedConn struct {
	t    *testing.T
	sent int
}

func (c *countedConn) Close() {}

func (c *countedConn) Send([]byte) {
	if c.sent++; c.sent == 100 {
		c.t.Fatal("the node ships without end")
	}
}

func TestShippingEndsIfTheMirrorHasMoreThanTheNodeShows(t *testing.T) {
	data := vfs.NewMem()
	n, err := openNode(data, true)
	must(t, err)
	l, err := NewLeader(LeaderConfig{
		Data: data, Store: n.store, Mirror: public(strangerKey), Entropy: crand.Reader, Log: noLog,
		Standing: func() Standing { return Standing{} }, Roster: func() *roster.Roster { return alliance },
	})
	must(t, err)
	l.session = &session{conn: &countedConn{t: t}, shipping: true, sent: n.store.Seq() + 1}
	if l.ship(clock.Instant{}) == nil {
		t.Error("the session goes on")
	}
}

// damagedForAWhile ticks for a minute with a damaged folder, and then for two with a sound one. It keeps to the waits that tick asks for.
func damagedForAWhile(t *testing.T, data *vfs.Mem, tick func(clock.Instant) time.Duration, opened func() bool) {
	n, err := openNode(data, false)
	must(t, err)
	must(t, RunAlone(data, crand.Reader, 0))
	must(t, n.put("a", "one"))
	var now clock.Instant
	for _, until := range []time.Duration{time.Minute, 3 * time.Minute} {
		must(t, data.FlipBit(datadir.HistoryFile, 99))
		for now.Mono < until {
			now = now.Add(tick(now))
		}
		if opened() != (until > time.Minute) {
			t.Fatalf("opened after %v: %v", until, opened())
		}
	}
}

func TestANodeLooksAgainAtAFolderThatSeemedDamaged(t *testing.T) {
	data := vfs.NewMem()
	r := NewRestorer(RestorerConfig{Data: data, Witnessed: true, Log: noLog})
	damagedForAWhile(t, data, r.Tick, func() bool { return r.Problem() == nil })
}

func TestAMirrorLooksAgainAtAFolderThatSeemedDamaged(t *testing.T) {
	data, h := vfs.NewMem(), new(plainHost)
	h.Follower = NewFollower(FollowerConfig{Data: data, Host: h, Log: noLog})
	damagedForAWhile(t, data, h.Tick, func() bool { return h.Follower.store != nil })
}
