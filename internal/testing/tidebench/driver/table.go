package driver

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
)

func (s Spread) String() string {
	return fmt.Sprintf("p50 %.1f, p99 %.1f, max %.0f ms", s.P50, s.P99, s.Max)
}

func (r *Report) heading() string {
	verdict := "FAILED"
	if r.Passed {
		verdict = "passed"
	}
	return fmt.Sprintf("%s mix at %.0f a second for %.0f s, %d nodes, %d %s records, seed %d: goodput %.0f, %s\n",
		r.Mix, r.Rate, r.Duration, r.Nodes, r.Records, r.Corpus, r.Seed, r.Goodput, verdict)
}

// Verdict returns the lines of the report that depend on the check.
func (r *Report) Verdict() string {
	return r.heading() + fmt.Sprintf("  %.2f%% good, %d late; %d of %d checked answers are wrong\n", 100*r.All.Good, r.All.Late, r.All.Wrong, r.All.Checked) + r.findings()
}

func (r *Report) findings() (text string) {
	if r.All.Thinned > 0 {
		text = fmt.Sprintf("%d of %d checked answers needed records whose load never ended, and that share is not good\n", r.All.Thinned, r.All.Checked)
	}
	for _, wrong := range r.Wrong[:min(len(r.Wrong), 5)] {
		text += fmt.Sprintf("WRONG: %.600s\n  for %.300s\n", wrong.Why, wrong.Query)
	}
	return text
}

// String returns the report as a table for people.
func (r *Report) String() string {
	var text strings.Builder
	text.WriteString(r.heading())
	rows := "kind\tsent\tgood%\tcomplete%\tpartial%\trefused%\tfailed%\tp50 ms\tp99 ms\tmax ms\teligible\tasked\t" +
		"checked\twrong\tmatch%\tholders\tasked/holder\t\n"
	for _, kind := range slices.Sorted(maps.Keys(r.Kinds)) {
		rows += r.Kinds[kind].row(kind)
	}
	writeTable(&text, rows+r.All.row(allKinds))

	const costs = "asked\tprobes\teligible\toutranked\tcomplete%\t"
	rows = "kind\tno count: sent\t" + costs + "count: sent\t" + costs + "\n"
	for _, kind := range append(slices.Sorted(maps.Keys(r.Kinds)), allKinds) {
		rows += kind + "\t" + r.Uncounted[kind].costs() + r.Counted[kind].costs() + "\n"
	}
	writeTable(&text, rows)
	return text.String() + r.totals() + r.Spoiled.line("archive") + r.SpoiledByHost.line("host") + r.troubles(8) + r.findings()
}

// Brief is a narrow String, for a run whose sample is not checked yet. It has the kinds with most bad answers first.
func (r *Report) Brief() string {
	const mostKinds = 12
	var text strings.Builder
	bad := map[string]int{}
	for kind, s := range r.Kinds {
		bad[kind] = s.Sent - int(math.Round(s.Good*float64(s.Sent)))
	}
	rows := "kind\tsent\tbad\tgood%\tp50 ms\tp99 ms\teligible\tasked\t\n"
	for _, kind := range byCount(bad)[:min(len(bad), mostKinds)] {
		s := r.Kinds[kind]
		rows += fmt.Sprintf("%s\t%d\t%d\t%.2f\t%.0f\t%.0f\t%.1f\t%.1f\t\n", kind, s.Sent, bad[kind], 100*s.Good, s.Latency.P50, s.Latency.P99, s.Eligible, s.Asked)
	}
	writeTable(&text, rows)
	return text.String() + r.totals() + r.troubles(6)
}

// totals returns the lines on requests, writes, lost machines and the driver.
func (r *Report) totals() string {
	var text strings.Builder
	fmt.Fprintf(&text, "requests a search: %.1f, and %.1f with no count\n", r.All.requests(), r.Uncounted[allKinds].requests())
	fmt.Fprintf(&text, "%.0f asks a second; with no count %v; with one %v\n", r.All.Asked*float64(r.All.Sent)/r.Duration, r.Uncounted[allKinds].Latency, r.Counted[allKinds].Latency)
	if len(r.SentASearch) > 0 {
		fmt.Fprintf(&text, "sent for a search, in %.1f requests with their repeats: %v\n", r.SentASearch.requests(), r.SentASearch)
		fmt.Fprintf(&text, "all else that a member sent in a second: %v\n", r.Upkeep)
		fmt.Fprintf(&text, "packets between members for a search, with upkeep and without TCP's own: %s\n", r.AllASearch.Ledger())
	}

	text.WriteString(r.Upserts.line("upserts") + r.Deletes.line("deletes"))
	if r.Outage != nil {
		text.WriteString(r.Outage.String())
	}
	if r.Loss != nil {
		text.WriteString(r.Loss.String())
	}
	if r.Processes > 0 {
		fmt.Fprintf(&text, "%d node processes: %.2f cores, %.0f µs of CPU a search with its writes; anonymous memory mean %.0f, max %.0f MiB\n",
			r.Processes, r.NodeCores, r.NodeCores*r.Duration*1e6/float64(max(1, r.All.Sent)), r.MeanAnonMiB, r.MaxAnonMiB)
	}
	if r.SendDelay.Max > 0 {
		fmt.Fprintf(&text, "driver: %.2f cores; sent late by %v, which made %d of the %d late replies so\n", r.DriverCores, r.SendDelay, r.LateByDriver, r.All.Late)
	}
	return text.String()
}

func (r *Report) troubles(most int) (text string) {
	for _, trouble := range byCount(r.Troubles)[:min(len(r.Troubles), most)] {
		text += fmt.Sprintf("%8d x %s\n", r.Troubles[trouble], trouble)
	}
	return text
}

func writeTable(text *strings.Builder, rows string) {
	table := tabwriter.NewWriter(text, 0, 0, 2, ' ', tabwriter.AlignRight)
	_, _ = fmt.Fprint(table, rows) // a Builder takes everything
	_ = table.Flush()
}

func (s Searches) requests() float64 { return s.Asked + s.Probes }

func (s Searches) costs() string {
	return fmt.Sprintf("%d\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\t", s.Sent, s.Asked, s.Probes, s.Eligible, s.Outranked, 100*s.Complete)
}

func (s Searches) row(kind string) string {
	return fmt.Sprintf("%s\t%d\t%.2f\t%.2f\t%.2f\t%.2f\t%.2f\t%.1f\t%.1f\t%.0f\t%.1f\t%.1f\t%d\t%d\t%.0f\t%.1f\t%.2f\t\n",
		kind, s.Sent, 100*s.Good, 100*s.Complete, 100*s.Partial, 100*s.Refused, 100*s.Failed, s.Latency.P50, s.Latency.P99, s.Latency.Max,
		s.Eligible, s.Asked, s.Checked, s.Wrong, 100*s.WithMatch, s.Holders, s.AskedPerHolder)
}

func (w Writes) line(name string) string {
	if w.Sent == 0 {
		return ""
	}
	return fmt.Sprintf("%s: %d records in %d requests, %.2f%% acknowledged, %v\n", name, w.Records, w.Sent, 100*w.Acked, w.Latency)
}
