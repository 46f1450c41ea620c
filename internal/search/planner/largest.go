package planner

import (
	"slices"
	"time"

	"tidewater/internal/model/bucket"
)

// This file chooses the buckets of an aggregation whose replies are cut. Each such reply bounds what it left out, so every
// key has a least and a most that it can come to. All keys that could be among the largest are counted exactly, as far as an
// ask has room for them, and the answer bounds the others.

// choice is what the replies that are held show of one grouping.
type choice struct {
	keys   bucket.Table // to be counted exactly
	beyond int64        // no other key has more
	// sure says that the largest buckets are among those keys, unless a member's counts change or drop out.
	sure bool
}

func (c *counter) choose(g int) choice {
	wanted := &c.Page.Groupings[g]
	leading := bucket.TableOf(c.sums[g], wanted.Limit)
	var least, unseen int64 // the count of the last that is shown, at least, and of a key that no reply has, at most
	if len(leading.Buckets) == wanted.Limit && wanted.Limit > 0 {
		least = slices.MaxFunc(leading.Buckets, bucket.BySize).Count
	}
	known := map[bucket.Key]int64{} // how much of unseen a key cannot have, since its replies list it
	for i := range c.members {
		if e := &c.members[i]; e.cut() && e.tables[g].Cut {
			t := &e.tables[g]
			unseen += t.Beyond
			for _, b := range t.Buckets {
				known[b.Key] += t.Beyond - t.Short
			}
		}
	}
	rivals, beyond := map[bucket.Key]int64{}, unseen
	for key, n := range c.sums[g] {
		if most := n + unseen - known[key]; most >= least {
			rivals[key] = most
		} else {
			beyond = max(beyond, most)
		}
	}
	for _, b := range leading.Buckets {
		delete(rivals, b.Key)
	}
	others := bucket.TableOf(rivals, wanted.Kind.Most()-len(leading.Buckets))
	keys := slices.Concat(leading.Buckets, others.Buckets)
	slices.SortFunc(keys, bucket.ByKey)
	beyond = max(beyond, others.Beyond)
	return choice{bucket.Table{Buckets: keys}, beyond, beyond <= least}
}

// deepen asks the members with cut replies for more buckets, if those so far cannot prove which are the largest. That is
// done only if it leaves ample time for the last asks.
func (c *counter) deepen(now time.Duration) {
	c.deeper = new(question)
	took := now - c.times.Began
	latest := min(c.times.FetchAt(), c.times.Ends-2*took-c.times.Round())
	if now+2*took > latest {
		return
	}
	cut := 0
	for i := range c.members {
		cut += one(c.members[i].cut())
	}
	groupings, deeper := slices.Clone(c.first.groupings), false
	for g := range groupings {
		if depth := min(firstBuckets/cut, bucket.MaxDepth); depth > groupings[g].Limit && !c.choose(g).sure {
			groupings[g].Depth, deeper = depth, true
		}
	}
	if !deeper {
		return
	}
	*c.deeper, c.fixAt = c.question(groupings), latest
	for i := range c.members {
		if c.members[i].cut() {
			c.stats.Refetches.Add(1)
			c.post(i, c.deeper)
		}
	}
}

// fix chooses the keys that may be shown, and asks for them where a reply is cut.
func (c *counter) fix() {
	var keys []bucket.Table
	for g := range c.sums {
		chosen := c.choose(g)
		keys, c.beyond = append(keys, chosen.keys), append(c.beyond, chosen.beyond)
	}
	c.fixed = new(c.question(bucket.Fix(c.Page.Groupings, keys)))
	for i := range c.members {
		c.askAgainIfCut(i)
	}
}

// allowFor raises the bounds by a reply from a moment that they do not cover: a first one that has come after the keys were
// fixed, or one for those keys that was read after another write. Any one key may then hold all that the reply leaves out.
func (c *counter) allowFor(e *countExchange, seq uint64) {
	if c.fixed == nil || e.sent == c.fixed && seq == e.seq && seq != 0 {
		return
	}
	for g, t := range e.tables {
		most := t.Beyond
		if e.sent == c.fixed {
			most = min(t.Overflow, e.count)
		}
		for _, b := range t.Buckets {
			if !c.fixed.groupings[g].Wants(b.Key) {
				most = max(most, b.Count+t.Short)
			}
		}
		c.beyond[g] += most
	}
}
