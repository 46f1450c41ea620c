package judge

import (
	"cmp"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"tidewater/internal/testing/tidebench/history"
)

// The other checks judge each reply by itself. This one has porcupine seek, for each record, one order of all its
// writes and reads that explains every reply. A record is known by its digest, or zero while it is absent.

// step is what one call needs of a record, and does to it.
type step struct {
	finds   uint64 // a digest, absent, present or anyState
	changes bool
	to      uint64
	// inDoubt says that the call had no definite reply. It may take effect at any later time, or find the record unfit.
	inDoubt bool
	// Calls in doubt that no read has seen are alike if they are of one kind. So they may as well take effect in the order
	// of their ranks, and the search need not try each set of them.
	kind, rank int
}

const (
	absent = iota
	unseen // stands for the digest of any version that no read has returned
	present
	anyState
)

var kinds = [...]string{history.Bulk, history.Insert, history.Replace, history.Delete}

type recordState struct {
	digest uint64
	taken  [len(kinds)]int // calls in doubt
}

var recordModel = porcupine.Model{
	Init: func() any { return recordState{} },
	Step: func(before, input, _ any) (bool, any) {
		state, s := before.(recordState), input.(step)
		found := s.finds == state.digest || s.finds == anyState || s.finds == present && state.digest != absent
		if found && s.changes {
			state.digest = s.to
		}
		if !s.inDoubt {
			return found, state
		}
		state.taken[s.kind]++
		return state.taken[s.kind] == s.rank, state
	},
}

func stepOf(w *history.Write, r *history.Record) (s step, counts bool) {
	switch {
	case w.Status == 404:
		return step{finds: absent}, true
	case w.Status == 409:
		return step{finds: present}, true
	case w.Failure == history.Unsent || w.Status/100 == 4 || w.Spoilt:
		return s, false
	}
	s = step{finds: present, changes: true, to: r.Digest(), inDoubt: !w.OK(), kind: slices.Index(kinds[:], w.Kind)}
	switch w.Kind {
	case history.Bulk:
		s.finds = anyState
	case history.Insert:
		s.finds = absent
	case history.Delete:
		s.to = absent
	}
	return s, true
}

func (j *judge) linearizable() {
	const patience = 20 * time.Second
	operations, exempt := map[*key][]porcupine.Operation{}, map[*key]bool{}
	var keys []*key
	unsettled := j.unsettled()
	add := func(k *key, call *history.Call, s step) {
		if !s.changes && unsettled[k].touch(call) {
			return
		}
		op := porcupine.Operation{Input: s, Call: int64(call.Sent), Return: int64(call.Done)}
		if s.inDoubt {
			op.Return = int64(never)
		}
		if operations[k] == nil {
			keys = append(keys, k)
		}
		operations[k], exempt[k] = append(operations[k], op), exempt[k] || j.wrong[call]
	}
	read := func(k *key, call *history.Call, finds uint64) {
		// A node of release 0.3.0 shows a write before its mirror has it.
		early := func(c change) bool {
			return j.Mirrors && c.sent < min(j.faults.upgraded, call.Done) && call.Sent < c.ended
		}
		if !slices.ContainsFunc(k.changes, early) {
			add(k, call, step{finds: finds})
		}
	}
	firstSeen := map[*history.Record]history.Time{}
	saw := func(item history.Item, call *history.Call) {
		if v := j.versions[item]; v != nil && !unsettled[v.key].touch(call) {
			firstSeen[v.Record] = min(cmp.Or(firstSeen[v.Record], never), call.Done)
			read(v.key, call, item.Digest)
		}
	}
	for _, g := range j.Gets {
		if g.Item != nil {
			saw(*g.Item, &g.Call)
		} else if g.Status == 404 && !j.rekeyed(g.Archive, g.Sent, g.Done) && !j.key(g.Archive, g.ID).mayHide(&g.Call) {
			read(j.key(g.Archive, g.ID), &g.Call, absent)
		}
	}
	for _, s := range j.Searches { // what a search lacks may have been ruled out, by a summary as of earlier
		for _, item := range s.Items {
			saw(item, &s.Call)
		}
	}
	ranks := map[*key][len(kinds)]int{}
	for _, w := range j.Writes {
		for i := range w.Records {
			s, counts := stepOf(w, &w.Records[i])
			if !counts {
				continue
			}
			k, call := j.key(w.Node, w.Records[i].ID), &w.Call
			exempt[k] = exempt[k] || s.inDoubt && j.Mirrors && w.Sent < j.faults.upgraded // release 0.3.0 can take it back at any time
			if ack := w.Acknowledgement(); s.inDoubt && ack != nil {                      // it took effect when it was queued
				s.inDoubt = false
			} else if at, seen := firstSeen[&w.Records[i]]; s.inDoubt && seen {
				s.inDoubt, call = false, &history.Call{Sent: w.Sent, Done: max(at, w.Sent)}
			} else if taken := ranks[k]; s.inDoubt {
				taken[s.kind]++
				s.to, s.rank, ranks[k] = min(s.to, unseen), taken[s.kind], taken
			}
			add(k, call, s)
		}
	}
	for _, k := range keys {
		if exempt[k] || slices.ContainsFunc(j.faults.losses, func(l loss) bool { return l.archive == k.archive }) {
			continue
		}
		first := &history.Call{Node: k.archive, Sent: history.Time(operations[k][0].Call)}
		result := porcupine.CheckOperationsTimeout(recordModel, simplified(operations[k]), patience)
		j.expect(Linearizable, first, result == porcupine.Ok, "no order was found that explains the %d calls about %s (%s)", len(operations[k]), k.id, result)
	}
}

// simplified returns calls that have an order exactly if the given ones have. The search tries each set of the calls that
// overlap, and dozens may wait for a paused node.
//
// It leaves out a call that changes nothing, if another found the same within its time, since it fits right beside that one.
// And the versions that no call has found become one.
func simplified(operations []porcupine.Operation) (kept []porcupine.Operation) {
	latestFirst := slices.SortedFunc(slices.Values(operations), func(a, b porcupine.Operation) int {
		return cmp.Or(cmp.Compare(b.Call, a.Call), cmp.Compare(a.Return, b.Return))
	})
	firstReturn := map[uint64]int64{} // by what was found
	for _, op := range latestFirst {
		if s := op.Input.(step); !s.changes {
			if inner, found := firstReturn[s.finds]; found && inner <= op.Return {
				continue
			}
			firstReturn[s.finds] = op.Return
		}
		kept = append(kept, op)
	}
	for i, op := range kept {
		s := op.Input.(step)
		if _, found := firstReturn[s.to]; !found {
			s.to = min(s.to, unseen)
			kept[i].Input = s
		}
	}
	return kept
}

// unsettled returns, for each record, the times in which a read may show a write that a later read lacks.
func (j *judge) unsettled() map[*key]spans {
	all := map[*key]spans{}
	for _, w := range j.Writes {
		until := j.takenBackBy(w)
		for i := 0; until != 0 && i < len(w.Records); i++ {
			if s, counts := stepOf(w, &w.Records[i]); counts && s.inDoubt {
				k := j.key(w.Node, w.Records[i].ID)
				all[k] = append(all[k], span{w.Sent, until})
			}
		}
	}
	return all
}

// takenBackBy returns when a disk last went back to before a write, where no register keeps it in step, or else zero.
func (j *judge) takenBackBy(w *history.Write) (until history.Time) {
	unpaired := !j.TakesOver(w.Node) || j.faults.dropped[w.Node] != 0
	stored := &history.Call{Sent: w.Sent, Done: w.Done + lease} // its client may have given up first
	for _, swap := range j.faults.swapped[w.Node] {
		if unpaired && (spans{swap}).touch(stored) {
			until = max(until, swap.to)
		}
	}
	return until
}
