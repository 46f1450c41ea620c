package store

import (
	"slices"
	"sync"
)

// queue has the small batches of Apply that wait for their commit. Their writers take turns to lead, and
// the leader commits all that queued during the last sync, so that they share the next.
type queue struct {
	limits *limits

	// leading is held by the writer that commits the next group. It is a channel so
	// that a writer can wait for either the lead or its result. The others do not
	// wait for the turn, where thousands of them would keep a flush out for seconds.
	leading chan struct{}

	mu      sync.Mutex
	waiting []*request
}

// request is a batch waiting for its commit.
type request struct {
	*Batch
	seq  uint64
	err  error
	done chan struct{} // closed once seq and err are set
}

func (req *request) finished() bool {
	select {
	case <-req.done:
		return true
	default:
		return false
	}
}

func finish(group []*request, err error) {
	for _, req := range group {
		if err != nil { // even a refusal may have rested on a batch that is now lost
			req.seq, req.err = 0, err
		}
		close(req.done)
	}
}

// join queues a batch, and returns its outcome. Whenever its writer leads it calls lead, which finishes the next group.
func (q *queue) join(req *request, lead func()) (uint64, error) {
	q.mu.Lock()
	q.waiting = append(q.waiting, req)
	q.mu.Unlock()
	if queued := req.ops[0].Queued; queued != nil {
		queued()
	}
	for {
		select {
		case <-req.done:
			return req.seq, req.err
		case q.leading <- struct{}{}:
			if !req.finished() {
				lead()
			}
			<-q.leading
		}
	}
}

// awaitQueued returns once every batch that is now in the queue has left it. One that has left holds the turn until it is done.
func (q *queue) awaitQueued() {
	q.mu.Lock()
	waiting := slices.Clone(q.waiting[max(len(q.waiting)-1, 0):])
	q.mu.Unlock()
	for _, last := range waiting {
		<-last.done
	}
}

func (q *queue) takeGroup() []*request {
	q.mu.Lock()
	defer q.mu.Unlock()
	n := 0
	for bytes := 0; n < len(q.waiting) && bytes < q.limits.buffer; n++ {
		bytes += q.waiting[n].bytes
	}
	group := q.waiting[:n]
	q.waiting = append([]*request(nil), q.waiting[n:]...)
	return group
}

func (q *queue) onlyDeletesWait() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return !slices.ContainsFunc(q.waiting, adds)
}
