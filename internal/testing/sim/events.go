package sim

import "time"

// after schedules do. If it belongs to a process, it dies and pauses with it.
func (w *World) after(d time.Duration, p *process, do func()) {
	w.countEvent()
	w.events.push(event{at: w.now + d, order: w.scheduled, process: p, do: do})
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

func (e *event) before(other *event) bool {
	return e.at < other.at || e.at == other.at && e.order < other.order
}

// events is a binary heap, the earliest first. It holds values, which container/heap would allocate one by one.
type events []event

func (q *events) push(e event) {
	*q = append(*q, e)
	q.raise(len(*q)-1, e)
}

// raise puts an event in a free place, or as far above it as it belongs.
func (q events) raise(free int, e event) {
	for ; free > 0 && e.before(&q[(free-1)/2]); free = (free - 1) / 2 {
		q[free] = q[(free-1)/2]
	}
	q[free] = e
}

func (q *events) pop() event {
	h, last, free := *q, len(*q)-1, 0
	first := h[0]
	for child := 1; child < last; child = 2*free + 1 {
		if child+1 < last && h[child+1].before(&h[child]) {
			child++
		}
		h[free], free = h[child], child
	}
	h.raise(free, h[last])
	h[last], *q = event{}, h[:last]
	return first
}
