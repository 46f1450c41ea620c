package driver

import (
	"fmt"
	"time"

	"tidewater/internal/testing/tidebench/engine"
	"tidewater/internal/testing/tidebench/oracle"
	"tidewater/internal/testing/tidebench/testbed"
)

// Evidence is sampled replies, read and ready for the oracle.
type Evidence struct {
	Oracle     *oracle.Oracle
	Searches   []oracle.Search
	samples    []Sample
	unreadable []error
}

// NewOracle returns that of a loaded cluster.
func NewOracle(cluster *testbed.Cluster, changes []oracle.Change) (*oracle.Oracle, error) {
	c, load, err := cluster.Corpus()
	if err != nil {
		return nil, err
	}
	o := oracle.New(c, cluster.Archives(), load.Loaded.UnixMicro(), changes)
	o.Unloaded(load.Unloaded)
	return o, nil
}

// ReadEvidence reads samples, and the ledgers in the cluster's folder. Slack is how far apart the clocks may be.
func ReadEvidence(cluster *testbed.Cluster, samples []Sample, slack time.Duration) (*Evidence, error) {
	c, _, err := cluster.Corpus()
	if err != nil {
		return nil, err
	}
	api, err := engine.For(cluster, c, "")
	if err != nil {
		return nil, err
	}
	changes, err := cluster.Changes()
	if err != nil {
		return nil, err
	}
	searches, unreadable := make([]oracle.Search, len(samples)), make([]error, len(samples))
	for i, s := range samples {
		searches[i] = oracle.Search{Query: s.Query, Began: s.Began - (api.Lag() + 2*slack).Microseconds(), Ended: s.Ended + slack.Microseconds()}
		searches[i].Answer, unreadable[i] = api.Read(s.Reply, searches[i].Began+slack.Microseconds())
		searches[i].AsOf -= slack.Microseconds()
	}
	o, err := NewOracle(cluster, changes)
	return &Evidence{o, searches, samples, unreadable}, err
}

// Judged joins each sample with the oracle's verdict on it.
func (e *Evidence) Judged(verdicts []oracle.Verdict) []Judged {
	all := make([]Judged, len(e.samples))
	for i, verdict := range verdicts {
		if e.unreadable[i] != nil {
			verdict.Wrong = fmt.Errorf("the reply cannot be read: %w", e.unreadable[i])
		}
		all[i] = Judged{verdict, &e.samples[i], e.Searches[i].Coverage}
	}
	return all
}
