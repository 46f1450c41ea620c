package manifest

import (
	"slices"

	"tidewater/internal/model/record"
	"tidewater/internal/summary"
	"tidewater/internal/summary/manifest/filter"
	"tidewater/internal/transport/wire"
)

// finder looks keys up in a stack, exactly as a planner would. What it finds,
// every copy of the stack is sure to give. It is quickest for keys in order.
type finder struct {
	owner wire.NodeID
	stack stack
	last  [maxFolded]struct {
		layer *Layer
		at    int
		page  []byte
	}
	usage summary.Usage
	spans []record.Span
}

// page returns the page of the ith tier that may have k, unless there is none or it is damaged.
func (f *finder) page(i int, k summary.Key) (_ []byte, ok bool) {
	t, last := f.stack[i], &f.last[i]
	if k.Kind() == summary.Placed && !t.reaches(k.Place()) {
		return nil, false
	}
	if layer, at := t.layers[k.Slice()], filter.PageOf(k, t.pages()); layer != last.layer || at != last.at {
		if last.page, ok = layer.AppendPage(last.page[:0], at); !ok {
			last.layer = nil
			return nil, false
		}
		last.layer, last.at = layer, at
	}
	return last.page, true
}

// has reports whether some tier passes k. The first is the largest, and so the likeliest to.
func (f *finder) has(k summary.Key) bool {
	for i := range f.stack {
		if f.passes(i, k) {
			return true
		}
	}
	return false
}

// warmKeys is the most keys whose pages are prefetched together.
const warmKeys = 48

// absent leaves those of up to warmKeys keys that no tier passes. It is quicker than has for keys that lie far apart.
func (f *finder) absent(keys []summary.Key) []summary.Key {
	var pages [warmKeys]filter.Page
	for i, t := range f.stack {
		for n, k := range keys {
			pages[n] = filter.Page{Layer: t.layers[k.Slice()], At: filter.PageOf(k, t.pages())}
		}
		filter.Warm(pages[:len(keys)])
		if keys = slices.DeleteFunc(keys, func(k summary.Key) bool { return f.passes(i, k) }); len(keys) == 0 {
			break
		}
	}
	return keys
}

func (f *finder) passes(i int, k summary.Key) bool {
	page, ok := f.page(i, k)
	return ok && filter.Find(page, f.owner, k) != filter.Absent
}

// covers reports whether the tiers together allow all that an entry says.
func (f *finder) covers(e summary.Entry) bool {
	switch {
	case !e.Key.Kind().Timed() || len(f.stack) == 0:
		return f.has(e.Key)
	case e.Key.Kind() == summary.Term:
		return f.coversUses(e)
	}
	for i := len(f.stack) - 1; i >= 0; i-- {
		if page, ok := f.page(i, e.Key); ok && f.stack[i].timeOf(filter.Find(page, f.owner, e.Key)) >= e.Time {
			return true
		}
	}
	return false
}

func (f *finder) coversUses(e summary.Entry) bool {
	f.usage.Set(e.Uses)
	wanted, neighbours := f.usage.Spans(), f.usage.Neighbours
	for i := len(f.stack) - 1; i >= 0; i-- {
		page, ok := f.page(i, e.Key)
		if !ok {
			continue
		}
		filter.Values(page, f.owner, e.Key, func(value []byte) {
			var have summary.Neighbours
			f.spans, have = f.stack[i].readValue(f.spans[:0], value, false)
			wanted, neighbours = without(wanted, f.spans), neighbours&^have
		})
		if len(wanted) == 0 && neighbours == 0 {
			return true
		}
	}
	return false
}

// without removes the spans that lie within one of some others. Both are in order of their ends, the latest first.
func without(spans, others []record.Span) []record.Span {
	kept := spans[:0]
	for _, s := range spans {
		for len(others) > 0 && others[0].Start > s.End {
			others = others[1:]
		}
		if len(others) == 0 || s.Start < others[0].Start || s.End > others[0].End {
			kept = append(kept, s)
		}
	}
	return kept
}

// missing returns those of a summary's keys that the stack does not cover. It looks each up only at the first call.
// It takes those that are unlikely to be covered for missing, without looking.
func (f *finder) missing(s *summary.Summary, gaps summary.Gaps, unlikely func(summary.Entry) bool) keySource {
	var covered []uint64 // a bit for each key
	known := 0
	return func(yield func(summary.Entry) bool) error {
		i := -1
		return s.Keys(func(e summary.Entry) bool {
			if i++; i == known {
				if known++; i%64 == 0 {
					covered = append(covered, 0)
				}
				if e.Key.Kind() == summary.ID && gaps&summary.AnyID != 0 || !unlikely(e) && f.covers(e) {
					covered[i/64] |= 1 << (i % 64)
				}
			}
			return covered[i/64]>>(i%64)&1 != 0 || yield(e)
		})
	}
}
