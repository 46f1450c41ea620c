package planner

import (
	"cmp"
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/summary/view"
	"tidewater/internal/transport/ask"
)

// watch is the writes of one member that a search must see.
type watch struct {
	// after has the latest write that a token names in each incarnation, since a later incarnation may have lost the
	// writes of an earlier one. The member's reply must reflect them.
	after []ask.Write
	// everything says that the search must also see whatever else the member has written.
	everything bool
}

// coveredBy reports whether a member's manifest covers the writes. It covers those of its own incarnation, up to its
// own sequence.
func (w *watch) coveredBy(e *view.Entry) bool {
	return !w.everything && !slices.ContainsFunc(w.after, func(write ask.Write) bool {
		return write.Incarnation != e.Version.Incarnation() || write.Seq > e.Seq
	})
}

// readTokens notes the watch of each member that a token names, and the archives that are not members.
func (el *eliminator) readTokens() {
	if len(el.After) == 0 {
		return
	}
	el.watches = map[wire.NodeID]watch{}
	unknown := map[string]bool{}
	for _, token := range slices.SortedFunc(slices.Values(el.After), latestFirst) {
		member, ok := el.roster.ByArchive(token.Archive)
		if !ok {
			unknown[token.Archive] = true
			continue
		}
		w := el.watches[member.ID]
		if n := len(w.after); token.Incarnation == 0 {
			w.everything = true
		} else if n == 0 || w.after[n-1].Incarnation != token.Incarnation {
			w.after = append(w.after, ask.Write{Incarnation: token.Incarnation, Seq: token.Seq})
		}
		el.watches[member.ID] = w
	}
	el.plan.strangers = el.Archives.Among(unknown)
}

func latestFirst(a, b Token) int {
	return cmp.Or(cmp.Compare(b.Incarnation, a.Incarnation), cmp.Compare(b.Seq, a.Seq))
}
