// Package judge holds a history against each promise. It calls a reply wrong only if no order of the concurrent
// and unacknowledged writes explains it.
package judge

import (
	"fmt"
	"slices"

	"tidewater/internal/testing/tidebench/history"
)

// The limits that are promised.
const (
	lease = 30 * history.Second
	grace = 100 * history.Millisecond
)

const maxExamples = 5

type judge struct {
	*history.History
	*model
	faults    *faults
	clocks    *clocks
	sightings sightings
	report    *Report
	wrong     map[*history.Call]bool // calls whose reply about some record is a violation by itself
}

// Judge returns the verdict on a history. With ownClocks, each node's clock may be set to anything, and as_of is
// judged to within a second. Otherwise all are taken to be the recorder's.
func Judge(h *history.History, ownClocks bool) (*Report, error) {
	j := &judge{History: h, report: &Report{Seed: h.Seed, Nodes: len(h.Archives), Tallies: map[Check]*Tally{}, Seen: map[string]int{}}}
	for _, c := range Checks {
		j.report.Tallies[c] = &Tally{}
	}
	for _, call := range calls(h) {
		if call.Node < 0 || call.Node >= len(h.Archives) {
			return nil, fmt.Errorf("the call sent at %d names node %d of %d", call.Sent, call.Node, len(h.Archives))
		}
	}
	j.faults, j.wrong = readFaults(h), map[*history.Call]bool{}
	j.model = newModel(h, j.faults.losses)
	j.sightings = j.readSightings()
	if ownClocks {
		j.clocks = readClocks(h)
	}
	for _, call := range calls(h) {
		if (call.Status == 503 || call.Status == 429) && call.Done > j.faults.upgraded {
			j.expect(Errors, call, call.Omits == "", "a %d lacks %s: %s", call.Status, call.Omits, call.Problem)
		}
	}
	for _, f := range h.Faults {
		j.report.Seen["faults: "+f.Kind] += len(f.Archives)
	}
	for _, w := range h.Writes {
		j.write(w)
	}
	for _, g := range h.Gets {
		j.get(g)
	}
	for _, s := range h.Searches {
		j.search(s)
	}
	j.polls()
	j.healing()
	j.linearizable()
	j.takeOvers()
	return j.report, nil
}

func calls(h *history.History) (all []*history.Call) {
	for _, w := range h.Writes {
		all = append(all, &w.Call)
	}
	for _, g := range h.Gets {
		all = append(all, &g.Call)
	}
	for _, s := range h.Searches {
		all = append(all, &s.Call)
	}
	for _, p := range h.Polls {
		all = append(all, &p.Call)
	}
	return all
}

// expect judges one case. An example names its call by the time of sending, which finds it in the file.
func (j *judge) expect(c Check, call *history.Call, holds bool, format string, args ...any) bool {
	t := j.report.Tallies[c]
	if t.Judged++; !holds {
		j.wrong[call] = j.wrong[call] || slices.Contains([]Check{Saved, Deleted, Writes, ReadsForward}, c)
		if t.Violations++; len(t.Examples) < maxExamples {
			t.Examples = append(t.Examples, fmt.Sprintf("sent %d to %s: ", call.Sent, j.Machine(call))+fmt.Sprintf(format, args...))
		}
	}
	return holds
}

func (j *judge) count(what string, call *history.Call) {
	if call.Failure != "" {
		j.report.Seen[what+": no reply"]++
	} else {
		j.report.Seen[fmt.Sprint(what, ": ", call.Status)]++
	}
}

// spoke judges whether an archive took part in a call, if a fault rules that out for the call's whole length.
func (j *judge) spoke(call *history.Call, archive int, did bool, how string) {
	if j.faults.old[archive].cover(call) {
		j.expect(OldDisk, call, !did, "%s %s while its disk lacked acknowledged writes", j.Archives[archive], how)
	}
	if did && j.faults.down[archive].cover(call) {
		j.expect(TrueCoverage, call, false, "%s %s while it was dead or frozen", j.Archives[archive], how)
	}
}

// read is spoke for a search or a get, which a mirror may answer too.
func (j *judge) read(call *history.Call, archive int, did bool, how string) {
	if j.faults.mute(archive, call) || !j.faults.down[archive].cover(call) {
		j.spoke(call, archive, did, how)
	} else if did {
		j.report.Seen["answers from the mirror of a node that was down"]++
	}
}

// write judges what a write's reply says about the state before it.
func (j *judge) write(w *history.Write) {
	j.count("writes", &w.Call)
	if w.Failure != "" {
		return
	}
	if !w.Mirror || !j.TakesOver(w.Node) || j.faults.mute(w.Node, &w.Call) {
		j.spoke(&w.Call, w.Node, w.Status/100 == 2 || w.Status == 404 || w.Status == 409, "answered a write")
	}
	if !j.TakesOver(w.Node) && j.faults.unmirrored(w) && j.expect(Saved, &w.Call, !w.OK(), "a write was acknowledged while its mirror was dead or frozen") {
		j.report.Seen["writes refused while the mirror was down"]++
	}
	sealed, mayRefuse := j.faults.sealed[w.Node], j.faults.sealed[w.Node]
	if j.TakesOver(w.Node) && w.Mirror {
		sealed, mayRefuse = j.faults.mirrorSealed[w.Node], j.faults.mirrorMayRefuse[w.Node]
	}
	var k *key
	if len(w.Records) > 0 {
		k = j.key(w.Node, w.Records[0].ID)
	}
	switch {
	case w.Status == 503:
	case w.Status == 403:
		j.expect(Writes, &w.Call, mayRefuse.touch(&w.Call) && w.Kind != history.Delete, "a %s got 403 %s", w.Kind, w.Problem)
	case w.Spoilt:
		j.expect(Writes, &w.Call, w.Status == 400, "a bulk with a bad line got %d", w.Status)
	case w.Status == 202:
		j.queued(w)
		j.expect(Writes, &w.Call, w.Kind == history.Delete || !sealed.cover(&w.Call), "a sealed archive queued a %s", w.Kind)
	case w.OK():
		j.expect(After, &w.Call, w.Token != "", "an acknowledgement has no token")
		j.expect(Writes, &w.Call, w.Kind == history.Delete || !sealed.cover(&w.Call), "a sealed archive took a %s", w.Kind)
		if w.Kind != history.Bulk {
			j.expect(Writes, &w.Call, k.mayHaveFound(w, w.Kind != history.Insert), "the %s of %s should have been refused", w.Kind, k.id)
		}
	case w.Status == 404:
		j.absent(&w.Call, k)
	case w.Status == 409 && w.Kind == history.Insert:
		j.expect(Writes, &w.Call, k.mayHaveFound(w, true), "%s was free, but its insert got 409", k.id)
	default:
		j.expect(Saved, &w.Call, false, "a valid write got %d %s", w.Status, w.Problem)
	}
}

// queued judges a 202, and the write's fate. Until that is known the write counts like one that had a 503.
func (j *judge) queued(w *history.Write) {
	j.expect(Writes, &w.Call, w.MayQueue && w.Token != "" && !j.Mirrors, "a write was queued unasked, with no token, or beside a mirror")
	untold := w.Fate != nil && w.Fate.Status == 409 && j.rekeyed(w.Node, w.Sent, w.Fate.Done) // a new key forgets who made the writes
	if !j.expect(Heals, &w.Call, untold || w.Fate != nil && (w.Fate.OK() || w.Fate.Status == 410), "the fate of a queued write stayed unknown: %+v", w.Fate) {
		return
	}
	j.count("queued writes' fates", w.Fate)
	whole := &history.Call{Sent: w.Sent, Done: w.Fate.Done}
	mayBeLost := j.faults.swapped[w.Node].touch(whole) || j.rekeyed(w.Node, whole.Sent, whole.Done)
	j.expect(Saved, &w.Call, w.Fate.OK() || mayBeLost, "a queued write is lost, though its disk never went back")
	j.spoke(w.Fate, w.Node, true, "told a write's fate")
}

func (j *judge) get(g *history.Get) {
	j.count("gets", &g.Call)
	if g.Status == 429 {
		j.overShare(&g.Call, getDeadlineMS)
		return
	}
	if g.Failure != "" {
		return
	}
	if g.Status == 404 && j.rekeyed(g.Archive, g.Sent, g.Done) {
		return
	}
	j.read(&g.Call, g.Archive, g.Status != 503, "answered a get")
	switch {
	case g.Status == 404:
		j.absent(&g.Call, j.key(g.Archive, g.ID))
	case g.Item != nil && g.Item.Archive == g.Archive && g.Item.ID == g.ID:
		if v := j.returned(&g.Call, *g.Item); v != nil {
			j.deletedInFlight(&g.Call, g.Transit, v)
		}
	case g.Status != 503:
		j.expect(Saved, &g.Call, false, "a get of %s got %d %s", g.ID, g.Status, g.Problem)
	}
}

// absent judges a 404.
func (j *judge) absent(call *history.Call, k *key) {
	check := Saved
	if k.deleted(call.Sent) {
		check = Deleted
	}
	j.expect(check, call, slices.ContainsFunc(k.possible(call.Sent, call.Done, nil), mayLack(call)), "%s of %s is saved, but got a 404", k.id, j.Archives[k.archive])
	j.forward(call, k, mayLack(call))
}

// returned judges a record in a reply, and gives its version unless nobody wrote it.
func (j *judge) returned(call *history.Call, item history.Item) *version {
	v := j.versions[item]
	if v == nil {
		j.expect(ExactPage, call, false, "nobody wrote %+v", item)
		return nil
	}
	if v.Visibility != "" || v.Embargo != 0 {
		j.expect(Hidden, call, mayShow(call, v), "%s of %s was returned to a reader who may not see it", v.ID, j.Archives[item.Archive])
	}
	check := Saved
	if v.key.deleted(call.Sent) {
		check = Deleted
	}
	j.expect(check, call, slices.Contains(v.key.possible(call.Sent, call.Done, nil), v),
		"%s of %s, as sent at %d, was returned though it was deleted, replaced or never taken", v.ID, j.Archives[item.Archive], v.write.Sent)
	j.forward(call, v.key, func(state *version) bool { return state == v })
	return v
}

// deletedInFlight judges a record whose delete overlapped the search or get. Only a reply that was already in the network
// may reach the recorder's machine after the acknowledgement. No stall is an excuse.
func (j *judge) deletedInFlight(call *history.Call, transit history.Time, v *version) {
	for _, c := range v.key.changes {
		if c.removes(call) && c.acked != never && c.acked > call.Sent && c.sent < call.Done && v.write.Failure == "" && v.write.Done < c.sent && !j.faults.lost(c.write, call.Done) {
			late := call.Arrived - c.write.Acknowledgement().Arrived
			j.expect(DeletedInFlight, call, late <= transit, "the reply came %d ms after the delete of %s was acknowledged", late/history.Millisecond, v.ID)
		}
	}
}
