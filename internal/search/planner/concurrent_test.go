package planner

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/model/query"
	"tidewater/internal/transport/ask"
)

// racingNet answers each ask twice, from goroutines of their own, and now and then says that a link broke.
type racingNet struct {
	*world
	replying sync.WaitGroup
}

func (n *racingNet) Carry(to wire.MachineID, _ wire.Kind, body []byte) bool {
	body = slices.Clone(body)
	for range 2 {
		n.replying.Go(func() {
			req, _ := ask.ParseRequest(body)
			search, _ := ask.ParseSearch(req.Payload)
			q, _ := new(query.Decoder).Decode(search.Query)
			reply := ask.Reply{ID: req.ID, Status: ask.OK, Roster: n.members.Roster.Version(), Payload: n.owners[to].search(q, search)}
			if rand.IntN(200) == 0 {
				n.planner.LinkDown(to)
			}
			frame := reply.Append(nil)
			if err := n.planner.Receive(n.now, to, frame); err != nil {
				n.t.Error(err)
			}
			clear(frame) // as a link reuses its buffer
		})
	}
	return true
}

// The clock stands still, so a wake that is lost hangs its search.
func TestSearchesThatRaceTheirRepliesAreExact(t *testing.T) {
	w := crowd(t)
	w.publish()
	net := &racingNet{world: w}
	w.planner.cfg.Net = wire.Over(net)
	var searching sync.WaitGroup
	for client := range 4 {
		searching.Go(func() {
			for i := range 25 {
				req := w.request("", 1+i)
				req.Page.Count = client == 0
				if err := judge(req, stepToEnd(w.planner, w.now, req), w.owners); err != nil {
					t.Error(err)
				}
			}
		})
	}
	searching.Wait()
	net.replying.Wait()
}

func stepToEnd(p *Planner, now clock.Instant, req Request) Result {
	woken := make(chan struct{}, 1)
	s := p.Start(now, req, func() {
		select {
		case woken <- struct{}{}:
		default:
		}
	})
	for wait, done := time.Duration(0), false; !done; wait, done = s.Step(now) {
		if wait > 0 {
			<-woken
		}
	}
	return s.Finish(now)
}
