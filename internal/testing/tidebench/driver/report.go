package driver

import (
	"maps"
	"math"
	"slices"
	"time"

	"tidewater/internal/local/corpus"
	"tidewater/internal/testing/tidebench/oracle"
	"tidewater/internal/testing/tidebench/testbed"
)

// Standard is what a run is held to.
type Standard struct {
	Limit      time.Duration // a later answer is not good
	Partial    bool          // a partial answer is good too, as in runs with faults
	ClockSlack time.Duration // how far apart the clocks of drivers and nodes may be
	// Down are archives that stop before or during the run, and do not come back. They are
	// all down from DownFrom into its timed part.
	Down     []string
	DownFrom time.Duration
	// Baseline, if not nil, is a run of the same searches with every node up.
	Baseline *Log
	// Lost are the hosts that were lost, each with the second of the run in which it was last heard.
	Lost map[string]int32
}

// passShare of the searches must be good, and of the writes acknowledged, for a run to pass.
const passShare = 0.99

// lateBy is how long past its deadline a reply may come.
const lateBy = 100 * time.Millisecond

// allKinds stands for every kind of search together.
const allKinds = "all"

// Report is the result of one run. Shares are of 1.
type Report struct {
	Corpus   string  `json:"corpus"`
	Mix      string  `json:"mix"`
	Seed     uint64  `json:"seed"`
	Nodes    int     `json:"nodes"`
	Records  int64   `json:"records"`
	Rate     float64 `json:"rate"`
	Duration float64 `json:"seconds"`
	Passed   bool    `json:"passed"`
	// Goodput is good answers a second, less the share that the sample shows to be wrong or thinned.
	Goodput float64             `json:"goodput"`
	All     Searches            `json:"all"`
	Kinds   map[string]Searches `json:"kinds"`
	// Uncounted and Counted split each kind, and "all", by whether the search asked for a count.
	Uncounted     map[string]Searches `json:"uncounted"`
	Counted       map[string]Searches `json:"counted"`
	Timeline      []Second            `json:"timeline"`
	Upserts       Writes              `json:"upserts"`
	Deletes       Writes              `json:"deletes"`
	Outage        *Outage             `json:"outage,omitempty"`
	Loss          *Loss               `json:"loss,omitempty"`
	Troubles      map[string]int      `json:"troubles"`
	Wrong         []Wrong             `json:"wrong"`
	Spoiled       Spoiled             `json:"spoiled"`
	SpoiledByHost Spoiled             `json:"spoiled_by_host"`
	// LateByDriver counts the late searches that would not have been, had the driver sent them when they were due.
	LateByDriver int `json:"late_by_driver"`
	// SentASearch is what members sent each other for each search, and Upkeep all else that one sent in a second.
	SentASearch Sent `json:"sent_a_search,omitempty"`
	Upkeep      Sent `json:"upkeep_a_member,omitempty"`
	// AllASearch is both together, for each search.
	AllASearch Sent `json:"-"`

	Processes   int     `json:"processes"` // nodes on the drivers' machines, which the next three describe
	NodeCores   float64 `json:"node_cores"`
	MeanAnonMiB float64 `json:"mean_anon_mib"`
	MaxAnonMiB  float64 `json:"max_anon_mib"`
	DriverCores float64 `json:"driver_cores"`
	SendDelay   Spread  `json:"send_delay"` // the part of the latency that is the driver's
}

// Searches describes the searches of one kind, or of all.
type Searches struct {
	Sent     int     `json:"sent"`
	Good     float64 `json:"good"`
	Complete float64 `json:"complete"`
	Partial  float64 `json:"partial"`
	Refused  float64 `json:"refused"`
	Failed   float64 `json:"failed"`
	// Late counts the searches that took over lateBy more than the limit, whatever their outcome.
	Late      int     `json:"late"`
	Latency   Spread  `json:"latency"`
	Eligible  float64 `json:"mean_eligible"`
	Asked     float64 `json:"mean_asked"`
	Outranked float64 `json:"mean_outranked"`

	// The rest is of the sample alone.
	Probes    float64 `json:"mean_probes"`
	Checked   int     `json:"checked"`
	Wrong     int     `json:"wrong"`
	Thinned   int     `json:"thinned,omitempty"` // complete, but of an archive that may lack records which belong in them
	WithMatch float64 `json:"with_match"`
	Holders   float64 `json:"mean_holders"`
	// AskedPerHolder is a ratio of sums, over the answers that were not refused.
	AskedPerHolder float64 `json:"asked_per_holder"`
}

// Second describes the searches that were due in one second.
type Second struct {
	Good    int    `json:"good"`
	Latency Spread `json:"latency"`
}

// Writes describes write requests to running nodes.
type Writes struct {
	Sent    int     `json:"sent"`
	Records int     `json:"records"`
	Acked   float64 `json:"acknowledged"`
	Latency Spread  `json:"latency"`
}

// Wrong is a wrong answer.
type Wrong struct {
	Why   string `json:"why"`
	Query string `json:"query"`
	Reply string `json:"reply"`
}

// Spread sums up durations, in milliseconds.
type Spread struct {
	P50 float64 `json:"p50_ms"`
	P99 float64 `json:"p99_ms"`
	Max float64 `json:"max_ms"`
}

func spread(durations []time.Duration) Spread {
	if len(durations) == 0 {
		return Spread{}
	}
	slices.Sort(durations)
	at := func(quantile float64) float64 {
		return float64(durations[int(math.Ceil(quantile*float64(len(durations))))-1].Microseconds()) / 1000
	}
	return Spread{at(0.5), at(0.99), at(1)}
}

// ratio is 0 of nothing.
func ratio(part, whole int) float64 {
	if whole == 0 {
		return 0
	}
	return float64(part) / float64(whole)
}

// Judged is a sample with the oracle's verdict.
type Judged struct {
	oracle.Verdict
	*Sample
	Coverage oracle.Coverage
}

// Assess checks the log's sample with the oracle, and sums the run up. The cluster's folder must hold the
// ledger of every driver that ever wrote to it.
func Assess(cluster *testbed.Cluster, log *Log, standard Standard) (*Report, error) {
	if len(log.Samples) == 0 {
		return AssessJudged(cluster, log, nil, standard)
	}
	e, err := ReadEvidence(cluster, log.Samples, standard.ClockSlack)
	if err != nil {
		return nil, err
	}
	return AssessJudged(cluster, log, e.Judged(e.Oracle.Judge(e.Searches)), standard)
}

// AssessJudged sums up a run whose sample has been checked, or is not to be.
func AssessJudged(cluster *testbed.Cluster, log *Log, judged []Judged, standard Standard) (*Report, error) {
	down, err := numbersOf(cluster, standard.Down)
	if err != nil {
		return nil, err
	}
	c, _, err := cluster.Corpus()
	if err != nil {
		return nil, err
	}
	running, losses := *log, lossesOf(cluster, standard.Lost)
	running.Writes = toRunningNodes(log.Writes, slices.Concat(down, losses.withoutMachine))
	r := Summarise(c, &running, judged, standard)
	r.Spoiled, r.SpoiledByHost = log.Spoiled, log.Spoiled.byHost(cluster)
	if len(standard.Lost) > 0 {
		r.Loss = losses.sum(log, standard)
		r.Loss.Writes = len(log.Writes) - len(running.Writes)
	}
	if len(down) == 0 {
		return r, nil
	}
	r.Outage = &Outage{Down: len(down), Writes: len(log.Writes) - len(running.Writes)}
	return r, r.Outage.compare(byKind(judged), standard)
}

func byKind(all []Judged) map[string][]Judged {
	kinds := map[string][]Judged{}
	for _, j := range all {
		kinds[j.Query.Kind] = append(kinds[j.Query.Kind], j)
	}
	return kinds
}

// Summarise sums up a run whose writes all went to running nodes.
func Summarise(c *corpus.Corpus, log *Log, judged []Judged, standard Standard) *Report {
	const listed = 20 // wrong answers
	seconds, writes, sample := log.Plan.Duration.Seconds(), log.Writes, byKind(judged)
	r := &Report{
		Corpus: c.Name, Records: c.Records, Mix: log.Plan.Mix, Seed: log.Plan.Seed, Nodes: c.Archives, Rate: log.Plan.Rate, Duration: seconds,
		Kinds: map[string]Searches{}, Troubles: log.Troubles, Upserts: sumWrites(writes, false), Deletes: sumWrites(writes, true),
		Uncounted: map[string]Searches{}, Counted: map[string]Searches{},
		Processes: len(log.AnonMiB), NodeCores: log.NodeCPU / seconds, DriverCores: log.DriverCPU / seconds,
	}
	for _, j := range judged {
		if j.Wrong != nil && len(r.Wrong) < listed {
			r.Wrong = append(r.Wrong, Wrong{j.Wrong.Error(), string(j.Query.AppendJSON(nil, "")), string(j.Reply)})
		}
	}
	for kind, outcomes := range log.Searches {
		r.Kinds[kind] = standard.sum(outcomes, sample[kind])
		r.Uncounted[kind], r.Counted[kind] = standard.split(outcomes, sample[kind])
	}
	all := slices.Concat(slices.Collect(maps.Values(log.Searches))...)
	r.All = standard.sum(all, judged)
	r.Uncounted[allKinds], r.Counted[allKinds] = standard.split(all, judged)
	r.Goodput = r.All.Good * float64(r.All.Sent) / seconds * (1 - ratio(r.All.Wrong+r.All.Thinned, r.All.Checked))
	acked := r.Upserts.Acked*float64(r.Upserts.Sent) + r.Deletes.Acked*float64(r.Deletes.Sent)
	r.Passed = r.All.Good*(1-ratio(r.All.Thinned, r.All.Checked)) >= passShare && r.All.Wrong == 0 && acked >= passShare*float64(len(writes))

	bySecond, delays := make([][]Outcome, int(math.Ceil(seconds))), make([]time.Duration, len(all))
	for i, o := range all {
		bySecond[o.Second], delays[i] = append(bySecond[o.Second], o), o.Delay
	}
	for _, outcomes := range bySecond {
		s := standard.sum(outcomes, nil)
		r.Timeline = append(r.Timeline, Second{int(math.Round(s.Good * float64(s.Sent))), s.Latency})
	}
	for _, o := range all {
		if standard.IsLate(o.Latency) && !standard.IsLate(o.Latency-o.Delay) {
			r.LateByDriver++
		}
	}
	r.SendDelay = spread(delays)
	ofSearches, rest := log.Sent.Split()
	r.SentASearch, r.Upkeep = ofSearches.Times(ratio(1, r.All.Sent)), rest.Times(ratio(1, r.Nodes)/seconds)
	r.AllASearch = log.Sent.Times(ratio(1, r.All.Sent))
	for _, mib := range log.AnonMiB {
		r.MeanAnonMiB, r.MaxAnonMiB = r.MeanAnonMiB+mib/float64(r.Processes), max(r.MaxAnonMiB, mib)
	}
	return r
}

// ByMinute sums up the searches that were due in each minute of a run.
func (s Standard) ByMinute(log *Log) (sums []Searches) {
	minutes := make([][]Outcome, int(math.Ceil(log.Plan.Duration.Minutes())))
	for _, outcomes := range log.Searches {
		for _, o := range outcomes {
			minutes[o.Second/60] = append(minutes[o.Second/60], o)
		}
	}
	for _, outcomes := range minutes {
		sums = append(sums, s.sum(outcomes, nil))
	}
	return sums
}

// split sums up the searches without a count, and those with one.
func (s Standard) split(outcomes []Outcome, sample []Judged) (uncounted, counted Searches) {
	part := func(count bool) Searches {
		return s.sum(slices.DeleteFunc(slices.Clone(outcomes), func(o Outcome) bool { return o.Count != count }),
			slices.DeleteFunc(slices.Clone(sample), func(j Judged) bool { return j.Query.Count != count }))
	}
	return part(false), part(true)
}

func (s Standard) good(o Outcome) bool {
	return o.Latency <= s.Limit && (o.Status == complete || o.Status == partial && s.Partial)
}

// IsLate reports whether a reply breaks the promise of its deadline.
func (s Standard) IsLate(latency time.Duration) bool { return latency > s.Limit+lateBy }

func (s Standard) sum(outcomes []Outcome, sample []Judged) Searches {
	var statuses [refused + 1]int
	var good, late, eligible, asked, outranked, probes, explained int
	n, latencies := len(outcomes), make([]time.Duration, len(outcomes))
	for i, o := range outcomes {
		statuses[o.Status]++
		latencies[i], eligible, asked, outranked = o.Latency, eligible+int(o.Eligible), asked+int(o.Asked), outranked+int(o.Outranked)
		if o.Explain && o.Status != failed {
			probes, explained = probes+int(o.Probes), explained+1
		}
		if s.good(o) {
			good++
		}
		if s.IsLate(o.Latency) {
			late++
		}
	}
	sum := Searches{
		Sent: n, Good: ratio(good, n), Late: late, Latency: spread(latencies), Checked: len(sample),
		Complete: ratio(statuses[complete], n), Partial: ratio(statuses[partial], n),
		Refused: ratio(statuses[refused], n), Failed: ratio(statuses[failed], n),
		Eligible: ratio(eligible, n-statuses[failed]), Asked: ratio(asked, n-statuses[failed]),
		Outranked: ratio(outranked, n-statuses[failed]), Probes: ratio(probes, explained),
	}
	var answers, withMatch, holders, sampleAsked int
	for _, j := range sample {
		if j.Wrong != nil {
			sum.Wrong++
		} else if j.Thinned && j.Coverage.Status == oracle.Complete {
			sum.Thinned++
		}
		if j.Coverage.Status != oracle.Refused {
			answers, withMatch, holders, sampleAsked = answers+1, withMatch+min(1, j.Holders), holders+j.Holders, sampleAsked+j.Coverage.Asked
		}
	}
	sum.WithMatch, sum.Holders, sum.AskedPerHolder = ratio(withMatch, answers), ratio(holders, answers), ratio(sampleAsked, holders)
	return sum
}

func sumWrites(outcomes []WriteOutcome, deletes bool) Writes {
	var sum Writes
	var latencies []time.Duration
	for _, o := range outcomes {
		if o.Delete != deletes {
			continue
		}
		sum.Sent, sum.Records = sum.Sent+1, sum.Records+o.Records
		if o.Acked {
			latencies = append(latencies, o.Latency)
		}
	}
	sum.Acked, sum.Latency = ratio(len(latencies), sum.Sent), spread(latencies)
	return sum
}
