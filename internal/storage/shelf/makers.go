package shelf

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"tidewater/internal/base/memory"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/shelf/layout"
	"tidewater/internal/summary"
	terms "tidewater/internal/summary/entry"
	"tidewater/internal/summary/tier"
)

const (
	// fileShare is about how many bytes of a segment go with one of its entries.
	fileShare = 6
	// layerShare is no more than the bytes of entries that go with one of a layer, as it is sent.
	layerShare = 8
	// A fold tries all shelves again quickTries times, after quickPause, before it counts on their failures.
	quickTries, quickPause = 2, 2 * time.Second
)

// makers has the shelves of a table make tiers; see summary.Makers. Each shelf has one task at a time. Nothing of a task
// outlasts its reply, so one that fails is simply given to another shelf, or names other copies.
type makers struct {
	entryHolders
	shares  [][]int // the segments of each tier
	options []tier.Options
	below   *tier.Shape
	plans   []*tier.Plan // of the first tiers
	tasks   []task       // one for the plan of each tier, and then one for each layer
	ahead   int          // the most layers that are being made, or wait here for those before them
	next    int          // the first whose layer is not taken
	busy    map[int]bool // by shelf
	unable  map[int]bool // likewise
	retries int
	replies inbox[*attempt]
}

type task struct {
	share, slice int // for a plan the slice is -1
	running      *attempt
	done         bool
	made         []byte
}

// attempt is a task at one shelf.
type attempt struct {
	*task
	maker    int
	holders  []int   // shelves
	segments [][]int // of each
	cancel   func()
}

func (m *makers) sizeOf(segments ...int) (s summary.Size) {
	for _, segment := range segments {
		seg := m.table.Segments[segment]
		s.Records, s.Bytes = s.Records+int64(seg.Bounds.Docs), s.Bytes+seg.Size/fileShare
	}
	return s
}

// Divide keeps the segments of a shelf together, so that what it sends has each key once.
func (m *makers) Divide(after uint64, largest summary.Size, most int) (sizes []summary.Size, _ error) {
	segments, err := m.segmentsAfter(after)
	slices.SortStableFunc(segments, func(a, b int) int {
		return slices.Compare(m.table.Segments[a].Copies, m.table.Segments[b].Copies)
	})
	rest := m.sizeOf(segments...)
	tiers := min(max((rest.Records-1)/largest.Records, (rest.Bytes-1)/largest.Bytes)+1, int64(most))
	for ; len(segments) > 0; tiers-- {
		n := 1
		for n < len(segments) && m.sizeOf(segments[:n]...).Bytes*tiers < rest.Bytes || tiers == 1 && n < len(segments) {
			n++
		}
		m.shares, sizes = append(m.shares, segments[:n]), append(sizes, m.sizeOf(segments[:n]...))
		segments = segments[n:]
		rest = m.sizeOf(segments...)
	}
	return sizes, err
}

func (m *makers) Make(options []tier.Options, below *tier.Shape, take func(int, *tier.Plan, func() ([]byte, error)) error) error {
	m.options, m.below, m.next = options, below, len(m.shares)
	layerBytes := m.sizeOf(m.shares[0]...).Bytes / terms.Slices / layerShare
	m.ahead = int(min(max(memory.Physical()/8/(layerBytes+1), 2), 4*terms.Slices))
	m.busy, m.unable, m.replies.signal = map[int]bool{}, map[int]bool{}, m.host.NewSignal()
	for share := range m.shares {
		m.tasks = append(m.tasks, task{share: share, slice: -1})
	}
	for layer := range len(m.shares) * terms.Slices {
		m.tasks = append(m.tasks, task{share: layer / terms.Slices, slice: layer % terms.Slices})
	}
	all := slices.Concat(m.shares...)
	if !m.canReach(all) {
		return ErrUnavailable
	}
	defer Hold(m.host, m.table.Shelves, m.names(all))()
	defer m.cancelIf(func(*attempt) bool { return true })
	for share := range m.shares {
		if err := m.await(func() bool { return share < len(m.plans) }); err != nil {
			return err
		}
		if err := take(share, m.plans[share], m.nextLayer); err != nil {
			return err
		}
	}
	m.sayFolded(all) // no sooner, since a fold that fails begins again
	return nil
}

// canReach reports whether each of some segments is on a shelf that is up.
func (m *makers) canReach(segments []int) bool {
	return !slices.ContainsFunc(segments, func(segment int) bool { return !slices.ContainsFunc(m.table.Segments[segment].Copies, m.isUp) })
}

func (m *makers) nextLayer() (sent []byte, _ error) {
	t := &m.tasks[m.next]
	err := m.await(func() bool { return t.done })
	sent, t.made, m.next = t.made, nil, m.next+1
	return sent, err
}

// await keeps the shelves at work until something is done.
func (m *makers) await(done func() bool) error {
	const poll = 10 * pollEvery
	for {
		for _, got := range m.replies.take(nil) {
			m.receive(got)
		}
		m.cancelIf(func(a *attempt) bool {
			return !m.isUp(a.maker) || slices.ContainsFunc(a.holders, func(at int) bool { return !m.isUp(at) })
		})
		if m.deal(); done() {
			return nil
		}
		if len(m.busy) > 0 {
			m.replies.signal.Wait(poll)
			continue
		}
		if m.retries++; m.retries <= quickTries {
			m.tryAgainAfter(quickPause)
		} else if err := m.awaitShelves(); err != nil && m.canReach(slices.Concat(m.shares...)) {
			return errors.Join(summary.ErrCannotMake, err)
		} else if err != nil {
			return err
		}
		clear(m.unable)
	}
}

func (m *makers) cancelIf(lost func(*attempt) bool) {
	for i := range m.tasks {
		if a := m.tasks[i].running; a != nil && lost(a) {
			a.cancel()
			m.end(a)
		}
	}
}

func (m *makers) end(a *attempt) {
	a.running = nil
	delete(m.busy, a.maker)
}

func (m *makers) receive(got arrival[*attempt]) {
	a := got.call
	if a.running != a {
		return
	}
	m.end(a)
	made, holder, err := readMade(got.reply, len(a.holders))
	if r := wire.NewReader(made); err == nil && a.slice < 0 {
		tier.ReadPlan(&r)
		err = r.Done()
	}
	switch err = blame(&m.table.Shelves[a.maker], cmp.Or(got.err, err)); {
	case holder >= 0:
		m.fail(err, a.holders[holder], a.segments[holder]...)
	case err != nil:
		m.unable[a.maker], m.failures = true, errors.Join(m.failures, err)
	default:
		a.done, a.made, m.retries, m.workedUntil = true, made, 0, m.host.Now()
	}
	for len(m.plans) < len(m.shares) && m.tasks[len(m.plans)].done {
		r := wire.NewReader(m.tasks[len(m.plans)].made)
		plan := tier.ReadPlan(&r)
		if m.below != nil {
			plan.Over(m.below)
		}
		m.plans, m.below = append(m.plans, plan), &plan.Shape
	}
}

// deal starts the first tasks that can be done.
func (m *makers) deal() {
	for i := range m.tasks[:min(m.next+m.ahead, len(m.tasks))] {
		t := &m.tasks[i]
		if t.done || t.running != nil || t.slice >= 0 && t.share >= len(m.plans) || len(m.busy) == len(m.table.Shelves) {
			continue
		}
		if a := m.holdersOf(t); a != nil && m.chooseMaker(a) {
			m.start(a)
		}
	}
}

// holdersOf returns an attempt that lacks its maker, or nil if some segment has no shelf.
func (m *makers) holdersOf(t *task) *attempt {
	a := &attempt{task: t}
	for _, segment := range m.shares[t.share] {
		at := m.shelfFor(segment)
		if at < 0 {
			return nil
		}
		i := slices.Index(a.holders, at)
		if i < 0 {
			i, a.holders, a.segments = len(a.holders), append(a.holders, at), append(a.segments, nil)
		}
		a.segments[i] = append(a.segments[i], segment)
	}
	return a
}

// chooseMaker takes a free shelf in the site of some holder, so that few entries leave their site. Those of later tiers come first,
// since they have nothing else to do yet.
func (m *makers) chooseMaker(a *attempt) bool {
	shelves := m.table.Shelves
	for at := range slices.Backward(shelves) {
		near := slices.ContainsFunc(a.holders, func(holder int) bool { return shelves[holder].Site == shelves[at].Site })
		if near && !m.busy[at] && !m.unable[at] && shelves[at].Service != layout.Retired && m.isUp(at) {
			a.maker = at
			return true
		}
	}
	return false
}

func (m *makers) start(a *attempt) {
	order := Making{Own: slices.Index(a.holders, a.maker), Options: m.options[a.share]}
	if a.slice >= 0 {
		order.Slice, order.Plan = a.slice, m.plans[a.share]
	}
	for i, at := range a.holders {
		order.Holders = append(order.Holders, Holder{m.table.Shelves[at], m.names(a.segments[i])})
	}
	a.running, m.busy[a.maker] = a, true
	a.cancel = m.host.Call(&m.table.Shelves[a.maker], Bulk, order.request().Append(nil), func(reply []byte, err error) { m.replies.put(arrival[*attempt]{call: a, reply: reply, err: err}) })
}

// sayFolded lets every shelf that has some segments remove their entries. One that does not hear it removes them later.
func (m *makers) sayFolded(segments []int) {
	held := make([][]int, len(m.table.Shelves))
	for _, segment := range segments {
		for _, at := range m.table.Segments[segment].Copies {
			held[at] = append(held[at], segment)
		}
	}
	for at, segments := range held {
		if segments != nil {
			m.host.Call(&m.table.Shelves[at], Bulk, (&Request{Op: OpFolded, Names: m.names(segments)}).Append(nil), func([]byte, error) {})
		}
	}
}
