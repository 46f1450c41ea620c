package writeorder

import (
	"time"

	"tidewater/internal/base/bug"
	"tidewater/internal/base/clock"
)

// A request that acts on all the records of a kind cannot name those that an earlier write is about to add. So it is a fence.

// Fence returns once the writes that are running are over. Any other that arrived clearly before p is refused if its client has hung up.
func (p *Place) Fence() {
	defer bug.Fatal()
	o := p.order
	o.mu.Lock()
	defer o.mu.Unlock()
	o.fence = clock.Later(o.fence, p.arrived.Latest)
	var running []*turn
	for e := o.named.Front(); e != nil; e = e.Next() {
		if t, _ := e.Value.(*turn); t.running && len(t.ids) > 0 {
			running = append(running, t)
		}
	}
	for _, t := range running {
		for t.at.IsZero() {
			o.awaitChangeLocked(t)
		}
	}
}

// InEpoch says in which epoch the machine leads. A new one is a fence, for those that the archive's other machine may have set.
func (o *Order) InEpoch(epoch uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if epoch != o.epoch {
		o.epoch, o.fence = epoch, time.Now()
	}
}

func (p *Place) fencedLocked() bool {
	fence := p.order.fence
	return p.arrived.Earliest.Add(Glance).Before(fence) && p.from.HungUpBy(fence)
}
