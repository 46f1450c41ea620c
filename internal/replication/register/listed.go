package register

import (
	"cmp"
	"slices"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/replication/rules"
)

// Lease is a witness's note that a process has asked for one.
type Lease struct {
	// Process is zero for anyone, which stands for the processes of which the witness cannot know.
	Process uint64
	// Age is how long before the Report the process asked.
	Age time.Duration
	// Led is the epoch that the process led when it last asked, or zero.
	Led      uint64
	OfSecond bool
}

// maxLeases is how many processes a witness tells apart. Any others count as anyone.
const maxLeases = 4

// append encodes a lease:
//
//	| process | age in nanoseconds | led |, as uvarints | of second u8 |
func (l Lease) append(b []byte) []byte {
	return wire.AppendBool(appendNumbers(b, l.Process, uint64(l.Age), l.Led), l.OfSecond)
}

func parseLease(b []byte) (Lease, error) {
	r := wire.NewReader(b)
	return Lease{r.Uvarint(), time.Duration(min(r.Uvarint(), uint64(time.Hour))), r.Uvarint(), r.Bool()}, r.Done()
}

// listed is the leases that a witness has given for one archive. It is kept in memory only.
type listed struct {
	given []given
	// anyone is when a process that is not in given may last have asked.
	anyone time.Duration
}

type given struct {
	Lease
	at   time.Duration // by the witness's clock
	sent time.Duration // of the request that Led comes from
}

func (ls *listed) give(now time.Duration, m *Message, ofSecond bool) {
	i := slices.IndexFunc(ls.given, func(g given) bool { return g.Process == m.Process })
	if i < 0 && len(ls.given) == maxLeases {
		slices.SortFunc(ls.given, func(a, b given) int { return cmp.Compare(b.at, a.at) })
		ls.anyone, ls.given = max(ls.anyone, ls.given[maxLeases-1].at), ls.given[:maxLeases-1]
	}
	if i < 0 {
		i, ls.given = len(ls.given), append(ls.given, given{Lease: Lease{Process: m.Process, OfSecond: ofSecond}})
	}
	g := &ls.given[i]
	if g.at = max(g.at, now); m.Sent >= g.sent {
		if g.sent, g.Led = m.Sent, 0; m.has(leads) {
			g.Led = m.Epoch
		}
	}
}

// list returns the leases of processes other than asker under which a search may still be on its way.
// Since is when another process of this witness may last have given one.
func (ls *listed) list(now, since time.Duration, asker uint64) (leases []Lease) {
	add := func(l Lease, at time.Duration) {
		if l.Age = max(now-at, 0); l.Age < rules.LeaseTime+rules.SearchTime {
			leases = append(leases, l)
		}
	}
	for _, g := range ls.given {
		if g.Process != asker {
			add(g.Lease, g.at)
		}
	}
	add(Lease{}, max(ls.anyone, since))
	return leases
}
