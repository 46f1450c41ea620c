package node

import "time"

// ampleShare is the part of a core from which a process does not give way. Its waits then come from its own long work,
// which runs in turns of 10 ms. Each message and ask would stand behind several of those, and be refused for the delay.
const ampleShare = 0.5

// giveWay comes before each piece of work but a client's search. If the process is short of CPU, it lets all
// that can run go first. Only one goroutine at a time does so, and the others are parked meanwhile, so that Go's
// queue holds little but clients' requests. Nothing is held once it returns, so the work may block.
func (n *Node) giveWay() {
	if _, must := n.mustGiveWay(); !must {
		return
	}
	n.givingWay <- struct{}{}
	if from, must := n.mustGiveWay(); must {
		n.line.GoToTheBack()
		n.member.Admission.GaveWay(from, n.clock().Mono)
	}
	<-n.givingWay
}

func (n *Node) mustGiveWay() (now time.Duration, must bool) {
	now = n.clock().Mono
	return now, n.member.Admission.MustGiveWay(now, n.mesh.Lag()) && n.share.At(now) < ampleShare
}
