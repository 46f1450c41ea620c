package sim

import (
	"container/heap"
	"time"
)

// after schedules do. If it belongs to a process, it dies and pauses with it.
func (w *World) after(d time.Duration, p *process, do func()) {
	if w.scheduled++; w.maxEvents > 0 && w.scheduled >= w.maxEvents*uint64(max(len(w.Nodes), smallNodes)+w.shelfCount())/smallNodes {
		w.violate("the run was given up after %d events, with %d nodes and %d rosters", w.scheduled, len(w.Nodes), w.alliance.Roster.Number)
	}
	heap.Push(&w.events, &event{at: w.now + d, order: w.scheduled, process: p, do: do})
}

// stepAfter calls step after a wait, unless it is due sooner. Due holds when that is, or zero.
func (p *process) stepAfter(due *time.Duration, wait time.Duration, step func()) {
	w := p.node.world
	at := w.now + max(wait, time.Microsecond)
	if *due != 0 && *due <= at {
		return
	}
	*due = at
	w.after(at-w.now, p, func() {
		if *due == at {
			*due = 0
			step()
		}
	})
}

type event struct {
	at      time.Duration
	order   uint64
	process *process
	do      func()
}

type events []*event

func (q events) Len() int      { return len(q) }
func (q events) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *events) Push(e any)   { *q = append(*q, e.(*event)) }

func (q events) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].order < q[j].order
}

func (q *events) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
