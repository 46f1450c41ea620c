package node

import "time"

// giveWay comes before work that is no client's search. If the process is short of CPU, it lets all
// that can run go first. Only one goroutine at a time does so, and the others are parked meanwhile, so that Go's
// queue holds little but clients' requests. Nothing is held once it returns, so the work may block.
func (n *front) giveWay() {
	if _, must := n.mustGiveWay(); !must {
		return
	}
	n.givingWay <- struct{}{}
	if from, must := n.mustGiveWay(); must {
		n.line.GoToTheBack()
		n.plans.Admission.GaveWay(from, n.clock().Mono)
	}
	<-n.givingWay
}

func (n *front) mustGiveWay() (now time.Duration, must bool) {
	now = n.clock().Mono
	return now, n.plans.Admission.MustGiveWay(now, n.mesh.Lag(), n.share.At)
}

// GoToTheBack returns once all that can run, or waits in a socket, has had a turn.
func (n *host) GoToTheBack() { n.line.GoToTheBack() }
