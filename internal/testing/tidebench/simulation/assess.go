package simulation

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"time"

	"tidewater/internal/testing/tidebench/driver"
	"tidewater/internal/testing/tidebench/mixquery"
	"tidewater/internal/testing/tidebench/oracle"
	"tidewater/internal/transport/ask"
)

// assess has the oracle judge the searches, and sums up a run that was timed from some moment.
func (a *Alliance) assess(log *driver.Log, from time.Duration, searches []*search, writes []*write) *driver.Report {
	var answered []oracle.Search
	for _, s := range searches {
		c := &s.result.Coverage
		outcome := driver.Outcome{
			Second: int32((s.sent - from) / time.Second), Latency: cmp.Or(s.ended, a.engine.Now()) - s.sent, Count: s.query.Count, Explain: true,
			Eligible: int32(c.Eligible), Asked: int32(c.Asked), Outranked: int32(c.Outranked), Probes: int32(c.Probes),
		}
		switch {
		case s.ended == 0:
			log.AddSearch(s.query.Kind, outcome, "", noReply)
			continue
		case len(c.Missing) > 0:
			log.AddSearch(s.query.Kind, outcome, string(c.Status), string(c.Missing[0].Reason))
		default:
			log.AddSearch(s.query.Kind, outcome, string(c.Status), s.result.Refusal)
		}
		answered = append(answered, s.forOracle())
	}
	for _, w := range writes {
		trouble := noReply
		if w.err != nil {
			trouble = gist(w.err)
		}
		log.AddWrite(driver.WriteOutcome{Latency: w.ended - w.sent, Archive: w.Versions[0].Archive, Records: len(w.Versions), Delete: w.Delete, Acked: w.acked()}, trouble)
	}
	judged := make([]driver.Judged, len(answered))
	for i, verdict := range a.oracle().Judge(answered) {
		judged[i] = driver.Judged{Verdict: verdict, Sample: &driver.Sample{Query: answered[i].Query}, Coverage: answered[i].Coverage}
	}
	return driver.Summarise(a.corpus.Corpus, log, judged, driver.Standard{Limit: ask.DefaultDeadline})
}

const noReply = "no reply"

func (w *write) acked() bool { return w.ended != 0 && w.err == nil }

func (a *Alliance) oracle() *oracle.Oracle {
	var changes []oracle.Change
	for _, w := range a.writes {
		acked := int64(oracle.Never)
		if w.acked() {
			acked = wall(w.ended)
		}
		for _, v := range w.Versions {
			changes = append(changes, oracle.Change{Version: v, Delete: w.Delete, Sent: wall(w.sent), Acked: acked})
		}
	}
	return oracle.New(a.corpus.Corpus, a.corpus.Names(), 0, changes).Only(a.corpus.Holds)
}

func (s *search) forOracle() oracle.Search {
	c := &s.result.Coverage
	answer := oracle.Answer{Last: !s.result.More, Count: -1, AsOf: c.AsOf.UnixMicro(), Coverage: oracle.Coverage{
		Status: string(c.Status), Ratio: c.Ratio, Members: c.Members, Eligible: c.Eligible, Asked: c.Asked, Answered: c.Answered,
		Outranked: c.Outranked, EligibleArchives: c.EligibleArchives,
	}}
	if s.query.Count {
		answer.Count = s.result.Count
	}
	if w := s.result.Weights; len(w.IDF) > 0 {
		q, _ := mixquery.Translate(s.query) // it has been searched
		answer.Weights = &oracle.Weights{Words: map[string]float64{}, MeanLength: float64(w.MeanWords)}
		for i, word := range q.ScoredWords() {
			answer.Weights.Words[word] = float64(w.IDF[i])
		}
	}
	for _, m := range c.Missing {
		answer.Coverage.Missing = append(answer.Coverage.Missing, oracle.Missing{Archive: m.Archive, Reason: string(m.Reason)})
	}
	for _, h := range s.result.Hits {
		answer.Items = append(answer.Items, oracle.Item{Archive: h.Archive, ID: h.ID, Feature: h.Body})
	}
	return oracle.Search{Query: s.query, Began: wall(s.sent), Ended: wall(s.ended), Answer: answer}
}

// particulars are the names and numbers in a message, with the lists that they form.
var particulars = regexp.MustCompile(`a?\d[\d.:]*((, | and )a\d+)*`)

// gist returns an error's text so that those of one kind are equal.
func gist(err error) string {
	return fmt.Sprintf("%.140s", particulars.ReplaceAllString(err.Error(), "N"))
}

// commonest returns a line for each of the reasons with the highest counts, each led by its line break.
func commonest(counts map[string]int, most int) (lines string) {
	reasons := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) })
	for _, reason := range reasons[:min(len(reasons), most)] {
		lines += fmt.Sprintf("\n%8d x %s", counts[reason], reason)
	}
	return lines
}
