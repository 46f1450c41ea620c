package driver

import (
	"tidewater/internal/local/corpus"
	"tidewater/internal/testing/tidebench/mix"
)

// Unfiltered searches for a word that no record has, and returns the archives that the planner could not rule out. After a load
// they are those whose folds, or whose keepers' layers, are still to come, and a few by chance. Ok says that a node replied.
func (d *Driver) Unfiltered(seed uint64) (archives []string, ok bool) {
	m, err := mix.New(d.corpus, "absent", seed)
	if err != nil {
		return nil, false
	}
	x, q := new(exchange), m.Query(0)
	q.Explain, q.Count = true, true // a count, so that no archive is passed over as outranked
	if glance, _, _ := d.search(x, q, corpus.NewDice(seed)); glance.Status == "" {
		return nil, false
	}
	answer, err := d.engine.Read(x.response.Body(), 0)
	archives = answer.Coverage.EligibleArchives
	return archives, err == nil && answer.Coverage.Members > 0 && len(archives) == answer.Coverage.Eligible
}
