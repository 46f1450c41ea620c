package witness

import (
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/replication/register"
	"tidewater/internal/replication/rules"
)

// A copy of a mirror's folder can run beside the original, and the node ships its writes to only one of them. So a
// process of a mirror answers only under a lease: for rules.LeaseTime after it asked, if a read quorum of the node's
// witnesses then knew of no write or pledge that it lacks (released_inquirer.go). A write is acknowledged once the lease of every
// process but the one that stored it has ended. The owner learns of those leases in one of two ways.
//
//   - Under the pledge manifest each receipt lists the leases that its witness has given. Read and write quorums
//     overlap, so a process has either been told of the write, or is in a receipt.
//   - Under the others no witness stores a write. So the owner makes a new pledge whenever it meets another process,
//     and no earlier one can renew its lease from then on.
const (
	// leaseReach is how long after a lease began a search that it allowed can still be running.
	leaseReach = rules.LeaseTime + rules.SearchTime
	// anyProcess stands for the processes to which a witness gave leases before its start. Real ones have odd numbers.
	anyProcess = 2
)

// lease is a testimony that a process of a mirror asked for. The zero value is none.
type lease struct {
	process uint64
	// at is when it was given, by the monotonic clock of whoever holds this value. In a message it is from the sending.
	at time.Duration
}

// leases holds the latest lease, and then the latest of any other process. Those two tell, for every process, when
// another last had one.
type leases [2]lease

func (ls *leases) add(l lease) {
	switch {
	case l.process == 0:
	case l.process == ls[0].process:
		ls[0].at = max(ls[0].at, l.at)
	case ls[0].process == 0 || l.at > ls[0].at:
		ls[0], ls[1] = l, ls[0]
	case ls[1].process == 0 || l.at > ls[1].at:
		ls[1] = l
	}
}

// other returns the latest lease of any process but this one.
func (ls *leases) other(process uint64) lease {
	if ls[0].process == process {
		return ls[1]
	}
	return ls[0]
}

// append encodes those that a message carries:
//
//	process u64 | nanoseconds before the sending:uvarint, for each
func (ls leases) append(dst []byte) []byte {
	for _, l := range ls {
		dst = binary.AppendUvarint(binary.LittleEndian.AppendUint64(dst, l.process), uint64(max(-l.at, 0)))
	}
	return dst
}

func readLeases(r *wire.Reader) (ls leases) {
	for i := range ls {
		ls[i] = lease{r.Uint64(), -time.Duration(min(r.Uvarint(), math.MaxInt64/2))}
	}
	return ls
}

// leasesFor returns the leases for a receipt to a ward's owner. Those that are over are left out.
func (w *Wards) leasesFor(d *ward, now time.Duration) (told []register.Lease) {
	for _, l := range [...]lease{d.leases[0], d.leases[1], {anyProcess, w.openedAt}} {
		if l.process != 0 && now < l.at+leaseReach {
			told = append(told, register.Lease{Process: l.process, Age: max(now-l.at, 0)})
		}
	}
	return told
}

// mirrorLeases is what an owner knows of its mirror's leases, apart from receipts. Its lock is never held over I/O.
type mirrorLeases struct {
	mu      sync.Mutex
	process uint64 // the one to which the node now ships
	// unpledged is set from when the node meets that process until it proposes a pledge, which is numbered awaited.
	unpledged bool
	awaited   uint64

	own *pledge.Pledge // the committed one, as saved
	// named says that planners may be asking the mirror, and namedAt since when. No lease counts that is older.
	named   bool
	namedAt time.Duration
	// any is the latest lease that a process may have had of which no receipt will tell.
	any lease
}

// MirrorMet must be called before anything is shipped to a process of the mirror.
func (w *Witness) MirrorMet(process uint64) {
	p := &w.mirrorLeases
	p.mu.Lock()
	p.process, p.unpledged = process, p.unpledged || p.named && process != p.process
	p.mu.Unlock()
	w.cfg.Wake()
}

// LeasesEnd returns when, on the monotonic clock, a write that one process of the mirror has stored may be
// acknowledged. Witnessed is the write's ticket, which is done, or nil. Until ok, it must be asked again.
func (w *Witness) LeasesEnd(process uint64, witnessed *register.Ticket, deletes bool) (at time.Duration, ok bool) {
	p := &w.mirrorLeases
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.named || len(p.own.Witnesses) == 0 {
		return 0, true
	}
	if p.own.Kind != pledge.Manifest && (p.unpledged || p.own.Number < p.awaited) {
		return 0, false
	}
	var known leases
	if witnessed != nil {
		known.add(lease{anyProcess, witnessed.LastLease(process)})
	}
	known.add(p.any)
	switch l := known.other(process); {
	case l.process == 0 || l.at < p.namedAt:
		return 0, true
	case deletes:
		return l.at + leaseReach, true
	default:
		return l.at + rules.LeaseTime, true
	}
}

// wantsPledge reports whether writes are waiting for a pledge to be proposed.
func (p *mirrorLeases) wantsPledge(own *pledge.Pledge) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.unpledged && p.named && own.Kind != pledge.Manifest && len(own.Witnesses) > 0
}

// propose notes that a pledge with this number is to follow own. It is called before that is saved, and so before any
// process of the mirror has it.
func (p *mirrorLeases) propose(own *pledge.Pledge, number uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.unpledged && own.Kind != pledge.Manifest {
		p.unpledged, p.awaited = false, number
	}
}

// set installs a saved pledge. It is called before any write can rest on that.
func (p *mirrorLeases) set(now time.Duration, own *pledge.Pledge, named bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch was := p.own; {
	case named && was == nil: // the process before may have died during a wait
		p.any, p.namedAt = lease{anyProcess, now}, math.MinInt64
	case named && !p.named:
		p.namedAt = now
	case named && (was.Number < p.awaited && p.awaited <= own.Number || !slices.Equal(was.Witnesses, own.Witnesses)):
		p.any = lease{anyProcess, now}
	}
	p.own, p.named = own, named
}
