package fanout

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"tidewater/internal/summary/manifest"
)

// countShare is the share of searches that ask for a count, as in the field mix.
const countShare = 0.1

// Result is the cost of a mix. Bytes are means over the members.
type Result struct {
	Plan  Plan
	Kinds []Kind // the first is of all searches
	// Stored is a member's own outlines and entries, Manifest what everyone holds of it, and Kept its share of all layers.
	Stored, Manifest, Kept float64
	// KeeperRate is the bytes of layers that a member is sent in each second of the writes.
	KeeperRate float64
}

// Kind has the means over the searches of one kind. Each is run both without a count and with one.
type Kind struct {
	Name     string
	Searches int
	// Holders have a match, and Winners one on the page. With every proof, Eligible are not ruled out,
	// and Contenders not outranked either: no order of asking could ask fewer.
	Holders, Winners, Eligible, Contenders float64
	// The rest is zero for a sample. All but Counting, which is the asks plus probes of a count, are without one.
	Asks, Probes, ProofBytes, Counting float64
	Planning, P50, P99                 time.Duration
}

func (a *alliance) report(searches []search) *Result {
	sample := float64(cmp.Or(a.Sample, len(a.archives)))
	r, weight := &Result{Plan: a.Plan}, float64(len(a.archives))/sample
	keeps := weight / float64(manifest.Groups(a.members.Roster))
	for _, ar := range a.archives {
		if ar.manifest != nil {
			r.Stored, r.Manifest = r.Stored+float64(ar.stored)/sample, r.Manifest+float64(ar.manifest.Size())/sample
			r.KeeperRate += keeps * float64(ar.sent) / max(a.Writing.Seconds(), 1)
		}
		for _, s := range slices.Concat(ar.slices[:]...) {
			for _, l := range s.Layers {
				r.Kept += keeps * float64(l.Size())
			}
		}
	}
	byKind := map[string][]costs{}
	for _, s := range searches {
		byKind[""], byKind[s.Kind] = append(byKind[""], s.costs), append(byKind[s.Kind], s.costs)
	}
	for _, name := range slices.Sorted(maps.Keys(byKind)) {
		all := byKind[name]
		mean := func(of func(c costs) int) (sum float64) {
			for _, c := range all {
				sum += float64(of(c)) / float64(len(all))
			}
			return sum
		}
		slices.SortFunc(all, func(x, y costs) int { return cmp.Compare(x.page.took, y.page.took) })
		r.Kinds = append(r.Kinds, Kind{
			Name: cmp.Or(name, "all"), Searches: len(all),
			Holders: weight * mean(func(c costs) int { return c.holders }), Winners: weight * mean(func(c costs) int { return c.winners }),
			Eligible: weight * mean(func(c costs) int { return c.eligible }), Contenders: weight * mean(func(c costs) int { return c.contenders }),
			Asks: mean(func(c costs) int { return c.page.asks }), Probes: mean(func(c costs) int { return c.page.probes }),
			ProofBytes: mean(func(c costs) int { return c.page.proofBytes }), Counting: mean(func(c costs) int { return c.count.asks + c.count.probes }),
			Planning: time.Duration(mean(func(c costs) int { return int(c.page.planning) })),
			P50:      all[len(all)/2].page.took, P99: all[len(all)*99/100].page.took,
		})
	}
	return r
}

func (r *Result) String() string {
	var b strings.Builder
	table := tabwriter.NewWriter(&b, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "kind\tsearches\tholders\twinners\teligible\tcontenders\tasks\tprobes\tproof KB\tplanning µs\tp50 ms\tp99 ms\twith a count\t")
	for _, k := range r.Kinds {
		fmt.Fprintf(table, "%s\t%d\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\t%.0f\t%d\t%d\t%d\t%.1f\t\n", k.Name, k.Searches, k.Holders, k.Winners, k.Eligible,
			k.Contenders, k.Asks, k.Probes, k.ProofBytes/1e3, k.Planning.Microseconds(), k.P50.Milliseconds(), k.P99.Milliseconds(), k.Counting)
	}
	_ = table.Flush() // a Builder takes any write
	if all := r.Kinds[0]; r.Plan.Sample == 0 {
		fmt.Fprintf(&b, "Requests a search: %.1f with no count, and %.1f if one in ten has one.\n", all.Asks+all.Probes, (1-countShare)*(all.Asks+all.Probes)+countShare*all.Counting)
	}
	fmt.Fprintf(&b, "Each member: %.1f MB of summaries, a manifest of %.1f KB, %.1f MB kept, and %.1f KB/s of layers received.",
		r.Stored/1e6, r.Manifest/1e3, r.Kept/1e6, r.KeeperRate/1e3)
	return b.String()
}
