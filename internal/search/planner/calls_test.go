package planner

import (
	"slices"
	"testing"

	"tidewater/internal/base/wire"
	"tidewater/internal/transport/ask"
)

// watchedNet notes what the planner says of its requests.
type watchedNet struct {
	wire.Net
	made, abandoned []wire.Request
}

func (n *watchedNet) Request(r wire.Request, body []byte) bool {
	n.made = append(n.made, r)
	return n.Net.Request(r, body)
}

func (n *watchedNet) Abandon(r wire.Request) { n.abandoned = append(n.abandoned, r) }

func TestTheNetworkLearnsAnAsksDeadlineAndThatItIsAbandoned(t *testing.T) {
	w := crowd(t)
	net := &watchedNet{Net: w.planner.cfg.Net}
	w.planner.cfg.Net = net
	req := w.request("dune", 20)
	req.Deadline, req.Archives.Only = ask.MaxDeadline, []string{"a0001", "a0002"}
	s := w.planner.Start(w.now, req, func() {})
	s.Step(w.now)
	w.answer(w.mail[0])
	s.Finish(w.now)
	if len(net.made) != 2 || net.made[1].Within != ask.MaxDeadline || net.made[1].Purpose != wire.ForAsk || !slices.Equal(net.abandoned, net.made[1:]) {
		t.Errorf("it made %+v, and abandoned %+v", net.made, net.abandoned)
	}
}
