package planner

import (
	"math"
	"sync"
	"time"

	"tidewater/internal/pace"
	"tidewater/internal/wire"
)

const (
	// narrow is the most asks of a search that does not count as broad.
	narrow = 64
	// narrowLag is how long messages may wait to be read before the network counts
	// as too congested for a narrow search. The limit falls with the breadth of a
	// search, to broadLag: it waits for the slowest of more nodes, and costs more.
	// So broad searches give way first, and that keeps the lag low for the rest.
	// broadLag cannot be less: a search of 1,000 leaves nearly that much at its own planner, where its next page will meet it.
	narrowLag = 60 * time.Millisecond
	broadLag  = 20 * time.Millisecond
	// Under full pressure the limit is broadLag for up to cheap asks, and falls from there with the asks
	// to the power of steepness, down to leastLag. So the CPU that there is goes to the cheapest searches.
	// In a network too small for broad searches it stays at broadLag: an ordinary search asks all there.
	// A passing wave of lag does no harm, but in a network held at narrowLag the popular members time out.
	cheap, steepness = 5, 0.7
	leastLag         = 2 * time.Millisecond
	// Up to calmLag the network counts as having CPU to spare.
	calmLag = 10 * time.Millisecond
	// lagMemory is the time over which other members' reports of their lag are averaged.
	lagMemory = 500 * time.Millisecond
	// A member that reported a wait of over starvedWait is spared for starvedMemory, if the rest lag too.
	starvedWait   = 240 * time.Millisecond
	starvedMemory = 1500 * time.Millisecond
	// refusalMemory is the time over which the share of narrow searches that are turned away is taken.
	refusalMemory = 2 * time.Second
	// pressedMargin is how long a process in an overload may have to wait for a CPU.
	pressedMargin = 250 * time.Millisecond
)

// broadAsks bounds what a stream of broad searches through one planner can cost
// the others, before their lag shows it.
var broadAsks = pace.Limit{PerSecond: 50_000, Burst: 100_000}

// congestedAsks is one planner's share of the asks that an alliance allows itself
// however congested it is, so that an occasional search still gets through.
func congestedAsks(members int) pace.Limit {
	return pace.Limit{PerSecond: max(5_000/int64(members), 1), Burst: max(100_000/int64(members), narrow)}
}

// budget is admission by the lag of messages, with an allowance of requests for when that is too long.
type budget struct {
	ownLag   func() time.Duration
	searches func() int // in progress
	lags     lags
	refusals pace.Mean // of narrow searches: a second for each that was turned away, and none for the others

	mu               sync.Mutex
	broad, congested pace.Bucket
}

func newBudget(ownLag func() time.Duration, searches func() int) *budget {
	return &budget{ownLag: ownLag, searches: searches, lags: lags{mean: pace.Mean{Memory: lagMemory}}, refusals: pace.Mean{Memory: refusalMemory}}
}

func (b *budget) reported(now time.Duration, from wire.NodeID, lag time.Duration) {
	b.lags.add(now, from, lag)
}

// lag is that of this process or of the members asked. Those are mostly the popular ones, which run short of CPU first.
func (b *budget) lag(now time.Duration) time.Duration { return max(b.ownLag(), b.lags.at(now)) }

func (b *budget) margin(now time.Duration) time.Duration {
	return 3*b.ownLag() + time.Duration(b.pressure(now)*float64(pressedMargin))
}

// overloaded holds once a quarter of the narrow searches have lately been turned away, until the lag is over.
func (b *budget) overloaded(now time.Duration) bool {
	return b.refusals.At(now) > time.Second/4 && b.lag(now) > calmLag
}

// pressure is 0 until narrow searches are turned away, and 1 once a third are.
func (b *budget) pressure(now time.Duration) float64 { return min(3*b.refusals.At(now).Seconds(), 1) }

// timedOut counts a search like a refusal if it had enough time, and the members lag.
func (b *budget) timedOut(now, waited time.Duration) {
	if waited > stallAfter && b.lags.at(now) > broadLag {
		b.refusals.Add(now, 2*time.Second) // which makes up for the reading of none at its admission
	}
}

func (b *budget) admit(now time.Duration, d demand) (allowed int) {
	if !d.asks {
		return b.afford(now, d)
	}
	if d.lag = max(d.lag, b.lag(now)); d.longestWait != nil && d.lag > broadLag {
		// Where cores are shared, the popular members starve while the mean still looks well.
		if wait := d.longestWait(now - starvedMemory); wait > starvedWait {
			d.lag = max(d.lag, wait)
		}
	}
	switch allowed = b.afford(now, d); {
	case d.asked+d.want > narrow:
	case allowed == 0:
		b.refusals.Add(now, time.Second)
	case d.asked == 0:
		b.refusals.Add(now, 0)
	}
	return allowed
}

// bearableLag returns the lag past which the network is too congested for a demand.
func (b *budget) bearableLag(now time.Duration, d demand) time.Duration {
	asks := d.asked + d.want
	switch {
	case d.cutShort:
		asks = math.MaxInt // asking everyone whom the keepers were too slow to rule out would feed the congestion
	case d.asked+d.probed > 0 && asks <= narrow:
		return narrowLag // most of its cost is paid
	}
	calm := max(narrowLag*narrow/time.Duration(max(asks, narrow)), broadLag)
	pressed := float64(broadLag)
	if d.members > narrow {
		pressed = max(pressed*math.Pow(cheap/float64(max(asks, cheap)), steepness), float64(leastLag))
	}
	return time.Duration(float64(calm) * math.Pow(pressed/float64(calm), b.pressure(now)))
}

// afford is admit at the demand's own lag, and without counting refusals.
func (b *budget) afford(now time.Duration, d demand) int {
	limit, bucket, price := broadAsks, &b.broad, 1.0
	switch {
	case d.lag > b.bearableLag(now, d):
		limit, bucket = congestedAsks(d.members), &b.congested
		// Whatever the machines can do, the allowance must not be what keeps them congested.
		price = math.Pow(max(float64(d.lag)/float64(narrowLag), 1), 2) * float64(b.searches())
	case d.asked+d.want <= narrow:
		return d.want
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, asks := range [...]int{d.want, max(d.need, min(d.want, narrow))} {
		if limit.Take(bucket, now, int64(price*float64(asks))) {
			return asks
		}
	}
	return 0
}
