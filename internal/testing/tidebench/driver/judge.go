package driver

import (
	"fmt"
	"io"
	"time"

	"tidewater/internal/local/corpus"
	"tidewater/internal/testing/tidebench/engine"
	"tidewater/internal/testing/tidebench/oracle"
	"tidewater/internal/testing/tidebench/testbed"
)

// evidence is a run's sampled replies, read and ready for the oracle.
type evidence struct {
	oracle     *oracle.Oracle
	searches   []oracle.Search
	unreadable []error
}

func readEvidence(cluster *testbed.Cluster, c *corpus.Corpus, loaded time.Time, samples []Sample, slack time.Duration) (*evidence, error) {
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
	return &evidence{oracle.New(c, cluster.Archives(), loaded.UnixMicro(), changes), searches, unreadable}, nil
}

// ScanShare does one part of a run's check, and writes the result for Standard.Shares.
func ScanShare(w io.Writer, cluster *testbed.Cluster, log *Log, slack time.Duration, part oracle.Part) error {
	if len(log.Samples) == 0 {
		return nil
	}
	c, loaded, err := cluster.Corpus()
	if err != nil {
		return err
	}
	e, err := readEvidence(cluster, c, loaded, log.Samples, slack)
	if err != nil {
		return err
	}
	return e.oracle.ScanShare(w, e.searches, part)
}

// judge returns the verdict on each sample.
func judge(cluster *testbed.Cluster, c *corpus.Corpus, loaded time.Time, samples []Sample, standard Standard) ([]Judged, error) {
	if len(samples) == 0 {
		return nil, nil
	}
	e, err := readEvidence(cluster, c, loaded, samples, standard.ClockSlack)
	if err != nil {
		return nil, err
	}
	var verdicts []oracle.Verdict
	if len(standard.Shares) == 0 {
		verdicts = e.oracle.Judge(e.searches)
	} else if verdicts, err = e.oracle.JudgeShares(e.searches, standard.Shares); err != nil {
		return nil, err
	}
	all := make([]Judged, len(samples))
	for i, verdict := range verdicts {
		if e.unreadable[i] != nil {
			verdict.Wrong = fmt.Errorf("the reply cannot be read: %w", e.unreadable[i])
		}
		all[i] = Judged{verdict, &samples[i], e.searches[i].Coverage}
	}
	return all, nil
}
