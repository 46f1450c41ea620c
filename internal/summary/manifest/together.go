package manifest

import (
	"cmp"
	"slices"

	"tidewater/internal/summary/entry"
)

// spanList is some spans of a word in one tier. The loose ones, which have no badge and may stand for any records within
// them, come first. The exact ones follow, the latest first.
type spanList []entry.Span

func laterEndFirst(a, b entry.Span) int { return cmp.Compare(b.End, a.End) }

// appendSpanList appends, in the order of a spanList, those of some spans that overlap a range of seconds.
func appendSpanList(dst, spans []entry.Span, from, until int64) []entry.Span {
	exact, sorted := len(dst), true // where the exact ones begin
	for _, s := range spans {
		switch {
		case s.End < from || s.Start > until:
		case s.Badge == entry.AnyBadge:
			dst, exact = slices.Insert(dst, exact, s), exact+1
		default:
			sorted = sorted && (len(dst) == exact || dst[len(dst)-1].End >= s.End)
			dst = append(dst, s)
		}
	}
	if !sorted { // two words have one fingerprint
		slices.SortFunc(dst[exact:], laterEndFirst)
	}
	return dst
}

// split returns the loose spans and the exact ones.
func (l spanList) split() (loose, exact spanList) {
	n := 0
	for n < len(l) && l[n].Badge == entry.AnyBadge {
		n++
	}
	return l[:n], l[n:]
}

// latest returns the latest second, up to by, in any span.
func (l spanList) latest(by int64) int64 {
	latest := entry.Never
	for _, s := range l {
		if s.Start <= by {
			latest = max(latest, s.End)
		}
	}
	return min(latest, by)
}

// mayHave reports whether some span that starts by a second may cover the record of another word's exact span.
func (l spanList) mayHave(record entry.Span, by int64) bool {
	loose, exact := l.split()
	for _, s := range loose {
		if s.Start <= by && record.End <= s.End {
			return true
		}
	}
	at := 0
	for n := len(exact); n > 0; n /= 2 {
		if exact[at+n/2].End > record.End {
			at += n - n/2
		}
	}
	for ; at < len(exact) && exact[at].End == record.End; at++ {
		if exact[at].Badge == record.Badge && exact[at].Start <= by {
			return true
		}
	}
	return false
}

// latestTogether returns the latest second, up to by, of a record that may have a span of each of some keys.
func (t *inTier) latestTogether(keys KeySet, by int64) int64 {
	var room [timedKeys]spanList
	lists, leaders := room[:0], room[:0] // such a record has an exact span in one of the leaders, or in no list at all
	allLoose := by
	for key := range (keys & (1<<timedKeys - 1)).All() {
		if s := t.of[key]; s != nil && len(s.spans) > 0 {
			loose, _ := s.spans.split()
			lists, allLoose = append(lists, s.spans), loose.latest(allLoose)
			if len(loose) == 0 && (len(leaders) == 0 || len(s.spans) < len(leaders[0])) {
				leaders = lists[len(lists)-1:]
			}
		}
	}
	if len(lists) < 2 {
		return by
	}
	if len(leaders) == 0 {
		leaders = lists
	}
	latest := allLoose
	for _, leader := range leaders {
		_, exact := leader.split()
		for _, record := range exact {
			time := min(record.End, by)
			if time <= latest {
				break
			}
			lacks := func(l spanList) bool { return &l[0] != &leader[0] && !l.mayHave(record, time) }
			if time >= record.Start && !slices.ContainsFunc(lists, lacks) {
				latest = time
			}
		}
	}
	return latest
}
