package judge

import (
	"slices"

	"tidewater/internal/testing/tidebench/history"
)

// sightings holds, for each write that a read showed before its acknowledgement, when the first such read ended.
// A write that is acknowledged met no broken link between its node and the mirror, so no later read may lack it.
type sightings map[*history.Write]history.Time

func (j *judge) readSightings() sightings {
	seen := sightings{}
	note := func(w *history.Write, call *history.Call) {
		if first, before := seen[w]; w != nil && w.OK() && call.Done < w.Done && w.Sent > j.faults.upgraded && (!before || call.Done < first) {
			seen[w] = call.Done
		}
	}
	noteItem := func(item history.Item, call *history.Call) {
		if v := j.versions[item]; v != nil {
			note(v.write, call)
		}
	}
	for _, g := range j.Gets {
		if g.Item != nil {
			noteItem(*g.Item, &g.Call)
		} else if g.Status == 404 && !j.rekeyed(g.Archive, g.Sent, g.Done) {
			note(j.key(g.Archive, g.ID).onlyDelete(&g.Call), &g.Call)
		}
	}
	for _, s := range j.Searches {
		for _, item := range s.Items {
			noteItem(item, &s.Call)
		}
	}
	return seen
}

// onlyDelete returns the delete without which the key cannot have been absent during a call, or nil.
func (k *key) onlyDelete(call *history.Call) *history.Write {
	if k.mayHide(call) {
		return nil
	}
	for _, c := range k.changes {
		if c.isDelete() && c.sent <= call.Done && call.Done < c.ended && !slices.Contains(k.without(c.write).possible(call.Sent, call.Done, nil), nil) {
			return c.write
		}
	}
	return nil
}

// forward judges a read of a key by its archive, against the writes in flight that earlier reads have shown. Fits reports whether the
// reply agrees with a state of the key. A reply that agrees with none in any case is left to the other checks.
func (j *judge) forward(call *history.Call, k *key, fits func(*version) bool) {
	var shown []*history.Write
	for _, c := range k.changes {
		if first, seen := j.sightings[c.write]; seen && first <= call.Sent && call.Sent < c.acked {
			shown = append(shown, c.write)
		}
	}
	holds := shown == nil || slices.ContainsFunc(k.possible(call.Sent, call.Done, shown), fits) || !slices.ContainsFunc(k.possible(call.Sent, call.Done, nil), fits)
	j.expect(ReadsForward, call, holds, "%s of %s is as it was before a write that an earlier read has shown", k.id, j.Archives[k.archive])
}
