package fleet

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"tidewater/internal/testing/tidebench/driver"
	"tidewater/internal/testing/tidebench/gauge"
	"tidewater/internal/testing/tidebench/hosts"
)

// An inquest looks for the causes of a trial's bad answers.
type inquest struct {
	*machine
	driver.Blame
	late     driver.Lateness
	from, to time.Time
	seen     map[string]*seen
	loads    map[string]hosts.Load
	missed   map[int]map[string]int // calls, by archive and by the machine of the shelf
}

// causes returns the tables of who spoiled a trial's searches, and of how those machines fared.
func (m *machine) causes(ctx context.Context, t *trial, log *driver.Log, all []seen, from, to time.Time) string {
	q := &inquest{machine: m, Blame: m.Standard.Blame(log), late: m.Standard.Lateness(log), from: from, to: to, seen: map[string]*seen{}, loads: m.layout().Loads}
	for i, h := range m.Hosts {
		if len(all[i].history) > 0 {
			q.seen[h.Name] = &all[i]
		}
	}
	if q.Bad == 0 {
		return q.machines(t)
	}
	q.missed = m.missedCalls(ctx, t, slices.Collect(maps.Keys(q.Lacked)))
	return fmt.Sprintf("%d bad: %d lacked up to %d archives, %d more, %d only unasked ones; %d failed; %d were slow; %d were sent late by the driver\n",
		q.Bad, q.LackedFew, driver.FewMissing, q.LackedMany, q.Unasked, q.Failed, q.Slow, q.SentLate) + q.planners() + q.lacked() + q.lateness() + q.machines(t)
}

// lateness says where the time of the late searches went, and when they were due.
func (q *inquest) lateness() string {
	if len(q.late.ByCause) == 0 {
		return ""
	}
	text := fmt.Sprintf("%d late: %s; in %d different seconds", sum(q.late.ByCause), commonest(q.late.ByCause, listed, noRemark), len(q.late.BySecond))
	for _, second := range most(q.late.BySecond, 3, func(second int) float64 { return float64(q.late.BySecond[second]) }) {
		text += fmt.Sprintf(", %d at %d s", q.late.BySecond[second], second)
	}
	rows := "late at\t" + stateHeads + "\n"
	for _, archive := range q.latest() {
		node := q.cluster().Nodes[archive]
		rows += fmt.Sprintf("%s\t%s  %s\n", node.Archive, q.state(node.Host()), commonest(q.late.ByPlanner[archive], listed, noRemark))
	}
	return text + "\n" + align(rows)
}

// latest returns the planners with most late searches.
func (q *inquest) latest() []int {
	return most(q.late.ByPlanner, listed, func(archive int) float64 { return float64(sum(q.late.ByPlanner[archive])) })
}

func noRemark(string) string { return "" }

// most returns up to n keys, those with the highest positive figure first.
func most[K cmp.Ordered, V any](all map[K]V, n int, figure func(K) float64) []K {
	figures := map[K]float64{}
	for key := range all {
		if f := figure(key); f > 0 {
			figures[key] = f
		}
	}
	keys := slices.SortedFunc(maps.Keys(figures), func(a, b K) int { return cmp.Or(cmp.Compare(figures[b], figures[a]), cmp.Compare(a, b)) })
	return keys[:min(len(keys), n)]
}

// commonest lists some counts, the highest first.
func commonest(counts map[string]int, n int, remark func(string) string) string {
	var parts []string
	for _, key := range most(counts, n, func(key string) float64 { return float64(counts[key]) }) {
		parts = append(parts, fmt.Sprint(key, " ", counts[key], remark(key)))
	}
	return strings.Join(parts, ", ")
}

func sum(counts map[string]int) (n int) {
	for _, count := range counts {
		n += count
	}
	return n
}

func (q *inquest) used(host string) gauge.Reading {
	if q.seen[host] == nil {
		return gauge.Reading{}
	}
	return q.seen[host].between(q.from, q.to)
}

// worstStolen returns the most that a machine lost in ten seconds.
func (q *inquest) worstStolen(host string) (percent float64) {
	const span = 10 * time.Second
	for at := q.from; q.seen[host] != nil && at.Before(q.to); at = at.Add(span) {
		percent = max(percent, q.seen[host].between(at, at.Add(span)).Percent(gauge.Stolen))
	}
	return percent
}

const stateHeads = "machine\tidle%\tstolen%\t"

func (q *inquest) state(host string) string {
	return fmt.Sprintf("%s\t%.0f\t%.0f\t", host, q.used(host).Percent(gauge.Idle), q.used(host).Percent(gauge.Stolen))
}

func (q *inquest) planners() string {
	rows := "planner\tsent\tbad\tits own\t" + stateHeads + "\n"
	for _, archive := range most(q.Planners, listed, func(archive int) float64 { return float64(q.Planners[archive].Bad) }) {
		p, node := q.Planners[archive], q.cluster().Nodes[archive]
		rows += fmt.Sprintf("%s\t%d\t%d\t%d\t%s\n", node.Archive, p.Sent, p.Bad, p.Own, q.state(node.Host()))
	}
	return align(rows)
}

func (q *inquest) lacked() string {
	const archives = 8
	if len(q.Lacked) == 0 {
		return ""
	}
	rows := fmt.Sprintf("lacked, of %d\tsearches\tshelves\t%s  why; calls missed by shelves (stolen%%)\n", len(q.Lacked), stateHeads)
	for _, archive := range most(q.Lacked, archives, func(archive int) float64 { return float64(sum(q.Lacked[archive])) }) {
		node := q.cluster().Nodes[archive]
		why := commonest(q.Lacked[archive], 3, noRemark)
		if missed := q.missed[archive]; sum(missed) > 0 {
			why += fmt.Sprintf("; %s, of %d", commonest(missed, 3, func(host string) string { return fmt.Sprintf(" (%.0f)", q.used(host).Percent(gauge.Stolen)) }), sum(missed))
		}
		rows += fmt.Sprintf("%s\t%d\t%d\t%s  %s\n", node.Archive, sum(q.Lacked[archive]), len(node.Shelves), q.state(node.Host()), why)
	}
	return align(rows)
}

// blamed divides the bad searches among machines. Those that lacked an archive go to its shelves as far as they missed calls, and else to its node.
func (q *inquest) blamed() map[string]float64 {
	blame := map[string]float64{}
	for archive, p := range q.Planners {
		blame[q.cluster().Nodes[archive].Host()] += float64(p.Own)
	}
	for archive, reasons := range q.Lacked {
		searches, calls := float64(sum(reasons)), float64(sum(q.missed[archive]))
		for host, missed := range q.missed[archive] {
			blame[host] += float64(missed) * searches / max(searches, calls)
		}
		blame[q.cluster().Nodes[archive].Host()] += max(searches-calls, 0)
	}
	return blame
}

// machines describes those that stand out in any way, the median one, and the busiest driver.
func (q *inquest) machines(t *trial) string {
	blame, shown := q.blamed(), map[string]bool{}
	rows := "\tmachine\tcores\t" + usageHeads + "worst st%\tnodes\tshelves\tbad\t\n"
	show := func(why string, names ...string) {
		for _, name := range names {
			if l := q.loads[name]; !shown[name] {
				cores := q.Hosts[slices.IndexFunc(q.Hosts, func(h hosts.Host) bool { return h.Name == name })].Cores
				rows += fmt.Sprintf("%s\t%s\t%d\t%s%.0f\t%d\t%d\t%.0f\t\n", why, name, cores, usage(q.used(name), q.to.Sub(q.from)), q.worstStolen(name), l.Members, l.Shelves, blame[name])
				shown[name] = true
			}
		}
	}
	busy := func(host string) float64 { return 101 - q.used(host).Percent(gauge.Idle) }
	show("blamed", most(blame, listed+1, func(host string) float64 { return blame[host] })...)
	for _, archive := range q.latest() {
		show("late", q.cluster().Nodes[archive].Host())
	}
	byBusy := most(q.loads, len(q.loads), busy)
	show("busiest", byBusy[:min(len(byBusy), 3)]...)
	show("packets", most(q.loads, 3, func(host string) float64 {
		return q.used(host)[gauge.PacketsSent] + q.used(host)[gauge.PacketsReceived]
	})...)
	show("reads", most(q.loads, 2, func(host string) float64 { return q.used(host)[gauge.Reads] })...)
	show("90%", byBusy[len(byBusy)/10])
	show("median", byBusy[len(byBusy)/2])
	show("driver", slices.MaxFunc(t.Drivers, func(a, b string) int { return cmp.Compare(busy(a), busy(b)) }))
	return align(rows)
}
