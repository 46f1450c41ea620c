package tier

import "tidewater/internal/summary/entry"

// Hint is the gist of what a proof would show of a key, in all tiers together. Nothing vouches for it.
type Hint struct {
	// Latest is no earlier than any record with the key that the search could match. It is entry.Never if there is none.
	Latest int64
	// Vague is the time up to which the key's records are not told apart, or entry.Never. Until then it may meet any other.
	Vague int64
}

// hintOf sums up some findings, for the records that w is about and that end at a time or later.
func hintOf(findings []Finding, w *Want, from int64) Hint {
	h := Hint{entry.Never, entry.Never}
	for i := range findings {
		f, inArea := &findings[i], entry.Whenever
		if w.Area != nil {
			inArea = f.Latest
		}
		switch {
		case !f.Found || inArea < from:
		case w.Uses == NoUses:
			h.Latest, h.Vague = max(h.Latest, inArea), max(h.Vague, inArea)
		case f.Neighbours.Covers(w.Beside):
			for _, s := range f.Spans {
				if s.End < from || s.Start > min(w.Until, inArea) {
					continue
				}
				if h.Latest = max(h.Latest, min(s.End, inArea)); s.Badge == entry.AnyBadge {
					h.Vague = max(h.Vague, min(s.End, inArea))
				}
			}
		}
	}
	return h
}
