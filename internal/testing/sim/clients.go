package sim

import (
	"fmt"
	"time"

	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/search/planner"
	"tidewater/internal/storage/store"
)

// clients write, delete and search at random. Most searches aim at a record that
// was written lately, as that is where a wrong elimination would show.
type clients struct {
	eitherMachine bool // they write to mirrors too
	hides         bool // they write hidden records too, and half of them have a token
	queue         bool // most of their writes may be queued
	keepers       []*copyKeeper
	*World
	serial int
	// recent holds the last few writes of each node, and places where each works.
	recent map[*Node][]*Write
	places map[*Node][2]float64
	last   *Search // whose next page may be asked for
}

func newClients(w *World) *clients {
	return &clients{World: w, recent: map[*Node][]*Write{}, places: map[*Node][2]float64{}}
}

func pick[T any](w *World, list []T) T { return list[w.rng.IntN(len(list))] }

// anywhere is north of the equator, which leaves the south for searches that nobody should be asked.
func (c *clients) anywhere() [2]float64 {
	return [2]float64{c.rng.Float64()*340 - 170, 5 + c.rng.Float64()*60}
}

// put makes a record that is mostly where the node works, and often has a word never seen before.
func (c *clients) put(n *Node) store.Op {
	c.serial++
	at, known := c.places[n]
	switch {
	case !known || c.chance(0.1):
		at = c.anywhere()
	case c.chance(0.2):
		at[0] = min(at[0]+0.3, 170)
	}
	if !known || c.chance(0.5) {
		c.places[n] = at
	}
	text := fmt.Sprint("survey common", c.rng.IntN(4))
	if c.chance(0.5) {
		text += fmt.Sprint(" new", c.serial)
	}
	id := fmt.Sprint("r", c.serial)
	if len(n.ids) > 0 && c.chance(0.2) {
		id = pick(c.World, n.ids)
	}
	if c.chance(0.05) {
		return putDated(id, text, nil, c.times())
	}
	return putDated(id, text, &at, c.times())
}

// times dates most records later than all before, and the rest in the ways that could upset a bound.
func (c *clients) times() string {
	const day = record.Time(24 * time.Hour / time.Microsecond)
	when, span := timeOf(c.serial), ""
	switch c.rng.IntN(40) {
	case 0, 1, 2, 3: // tied with others, or a microsecond from them
		when = timeOf(c.serial/8*8) + record.Time(c.rng.IntN(3)-1)
	case 4, 5, 6:
		when += record.Time(c.rng.IntN(4000)-3000) * day
	case 7:
		when = pick(c.World, []record.Time{record.MinTime, -1, -9000 * day, 90_000 * day, record.MaxTime})
	case 8, 9: // sorted by a time outside its span
		start := when + record.Time(c.rng.IntN(800)-400)*day
		span = fmt.Sprintf(`,"start_datetime":%q,"end_datetime":%q`, start, start+record.Time(c.rng.IntN(60))*day)
	}
	return fmt.Sprintf(`"datetime":%q%s,"serial":%d`, when, span, c.serial) + c.access()
}

func (c *clients) write(n *Node) *Write {
	var ops []store.Op
	switch {
	case len(n.ids) > 0 && c.chance(0.25):
		id := n.ids[max(len(n.ids)-1-c.rng.IntN(4), 0)]
		if ops = append(ops, store.Op{Kind: store.Delete, ID: id}); c.hides && c.chance(0.5) {
			c.serial++
			ops[0] = putDated(id, "survey", nil, fmt.Sprintf(`"datetime":%q,%q:"own"`, timeOf(c.serial), record.VisibilityProperty))
		}
		// A search that is in flight when the delete comes.
		req := Ask("", nil, 0)
		req.Query = query.AnyID(id)
		c.ask(pick(c.World, c.Nodes), req, nil)
		c.Advance(c.upTo(2 * (c.Weather.Delay + c.Weather.Jitter)))
	case c.chance(0.02):
		for range 100 {
			ops = append(ops, c.put(n))
		}
	default:
		ops = append(ops, c.put(n))
	}
	return c.send(n, ops...)
}

// rewrite adds a record, or replaces or deletes any of the node's, however old.
func (c *clients) rewrite(n *Node) *Write {
	if len(n.ids) > 0 && c.chance(0.25) {
		return c.send(n, store.Op{Kind: store.Delete, ID: pick(c.World, n.ids)})
	}
	return c.send(n, c.put(n))
}

// leap writes a record that lies outside the node's manifest.
func (c *clients) leap(n *Node) *Write {
	c.serial++
	return c.send(n, Put(fmt.Sprint("r", c.serial), "survey leap", new(c.anywhere()), c.serial))
}

func (c *clients) send(n *Node, ops ...store.Op) *Write {
	write := c.writeAt(c.machineOf(n), ops)
	if write.began > 0 || !write.Done {
		c.recent[n] = append(c.recent[n][max(len(c.recent[n])-3, 0):], write)
	}
	return write
}

// search asks planner about something that owner was sent.
func (c *clients) search(planner, owner *Node) {
	req := Ask(fmt.Sprint("common", c.rng.IntN(4)), nil, 0)
	var after *Write
	if len(c.recent[owner]) > 0 && c.chance(0.9) {
		write := pick(c.World, c.recent[owner])
		if c.chance(0.2) && len(owner.writes) > 0 {
			write = pick(c.World, owner.writes)
		}
		if r := pick(c.World, write.values).record; r != nil {
			text, near := r.Text, (*[2]float64)(nil)
			if lon, lat, ok := r.Shape.AsPoint(); ok && c.chance(0.8) {
				near = &[2]float64{lon, lat}
				text = pick(c.World, []string{"", text})
			}
			if req = Ask(text, near, 0.05); c.chance(0.3) {
				req = Ask(pick(c.World, []string{"", "survey", "surv*", "common1 OR NOT common2"}), nil, 0)
			}
			if c.chance(0.2) {
				spans := []record.Span{{Start: record.MinTime, End: r.Span.Start}, {Start: r.Span.End, End: record.MaxTime}, r.Span}
				req.Query = query.All(req.Query, query.Overlapping(pick(c.World, spans)))
			}
		}
		if write.acked != never && write.Err == nil && c.chance(0.2) {
			after = write
		}
	}
	req.Page.Limit = pick(c.World, []int{1, 1, 3, 20, 1000})
	req.Page.Order, req.Page.Count = pick(c.World, []query.Order{query.Newest, query.Oldest}), c.chance(0.1)
	if req.Query.HasText() && c.chance(0.05) {
		req.Page.Order = query.Relevance
	}
	if last := c.last; last != nil && last.More && c.chance(0.15) {
		req, after = last.request, last.after
		req.Page.After, req.Page.Weights = &last.Hits[len(last.Hits)-1].Position, last.Weights
	}
	req.Deadline = pick(c.World, []time.Duration{100 * time.Millisecond, req.Deadline, req.Deadline, 5 * time.Second})
	if c.chance(0.2) {
		req.MinCoverage = 1
	}
	if c.chance(0.05) {
		req.MaxFanout = c.rng.IntN(4)
	}
	if c.chance(0.05) {
		req.Archives.Only = []string{owner.Archive}
	}
	c.last = c.ask(planner, req, after)
}

// ask sends a search. Most clients are remote, and some of those are on very poor lines.
func (c *clients) ask(n *Node, req planner.Request, after *Write) *Search {
	req.Linger, req.HasToken = c.chance(0.75), c.hides && c.chance(0.5)
	s := n.Search(req, after)
	s.Transit = c.upTo(pick(c.World, []time.Duration{10 * time.Millisecond, 300 * time.Millisecond, 10 * time.Second}))
	return s
}
