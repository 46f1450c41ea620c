package lockstep

import "time"

type entry struct {
	at    time.Duration
	order uint64
	event Event
}

func (e *entry) before(o *entry) bool { return e.at < o.at || e.at == o.at && e.order < o.order }

// heap has the first event first. Package container/heap would allocate for each of them.
type heap []entry

func (h *heap) push(e entry) {
	*h = append(*h, e)
	q, i := *h, len(*h)-1
	for ; i > 0 && e.before(&q[(i-1)/2]); i = (i - 1) / 2 {
		q[i] = q[(i-1)/2]
	}
	q[i] = e
}

func (h *heap) pop() entry {
	q, n := *h, len(*h)-1
	first, last := q[0], q[n]
	i := 0
	for child := 1; child < n; i, child = child, 2*child+1 {
		if child+1 < n && q[child+1].before(&q[child]) {
			child++
		}
		if !q[child].before(&last) {
			break
		}
		q[i] = q[child]
	}
	q[i] = last
	q[n], *h = entry{}, q[:n]
	return first
}
