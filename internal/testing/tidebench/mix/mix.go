package mix

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"tidewater/internal/local/corpus"
)

// recipes are the named blends.
var recipes = map[string]string{
	corpus.Field:    "subject:63,pan:10,area:6,rare:6,place:5,known:2,latest:2,prefix:2,sea:2,pair:1,quote:1",
	corpus.Standard: "bay:70,area:10,rare:5,phrase:5,prefix:5,sea:4,everywhere:1",
	corpus.Measured: "field:50,where:25,where-here:25",
	"survey":        surveyRecipe,
	"holdout":       holdoutRecipe,
	"heavy":         "wide:95,sea:5",
	"storm":         "coast:80,standard:20",
}

// Names lists the blends, then the single kinds.
func Names() []string {
	return append(slices.Sorted(maps.Keys(recipes)), slices.Sorted(maps.Keys(kinds))...)
}

const stormRadius = 4 // degrees around Chesapeake Bay

// habits are what the users of one corpus do whatever the kind of query.
type habits struct {
	countShare float64
	limits     []int // equally likely; nil for the one Limit
	batchSizes []int // equally likely, for a request that is no delete
	// Shares of the records written. The rest are inserted.
	deleteShare, replaceShare float64
}

var habitsOf = map[string]habits{
	corpus.Field:    {0.1, fieldLimits, fieldBatchSizes(), 0.01, 0.06},
	corpus.Measured: {0.3, fieldLimits, fieldBatchSizes(), 0.01, 0.06},
	corpus.Standard: {0.3, nil, []int{1, 5, 10, 25, 50}, 0.03, 0.12},
}

// Mix is an immutable blend of kinds of query, with the writes that go with it.
type Mix struct {
	habits
	corpus    *corpus.Corpus
	seed      uint64
	shares    map[string]float64 // by kind; they add up to 1
	kinds     []string
	blend     corpus.Lottery // of kinds
	all       region
	storm     region
	residents map[int][]int // by bay: the archives at home there
}

// A region is the part of the alliance that queries and writes aim at.
type region struct {
	archives []int
	writers  corpus.Lottery // of archives: the live ones, by size
	holds    func(bay int) bool
}

// New returns a mix by one of its Names, or a blend with weights such as "standard:99,everything:1".
func New(c *corpus.Corpus, recipe string, seed uint64) (*Mix, error) {
	m := &Mix{habits: habitsOf[c.Name], corpus: c, seed: seed, shares: map[string]float64{}}
	if err := m.add(recipe, 1); err != nil {
		return nil, err
	}
	m.kinds = slices.Sorted(maps.Keys(m.shares))
	var weights []float64
	for _, kind := range m.kinds {
		weights = append(weights, m.shares[kind])
	}
	m.blend = corpus.NewLottery(weights)
	m.residents = map[int][]int{}
	for number, a := range c.Members {
		m.residents[a.Home] = append(m.residents[a.Home], number)
	}
	m.all = newRegion(c, func(int) bool { return true })
	m.storm = newRegion(c, func(bay int) bool { return c.Bays[bay].Centre.Degrees(c.Bays[c.Chesapeake()].Centre) < stormRadius })
	return m, nil
}

func (m *Mix) add(recipe string, share float64) error {
	var names []string
	var weights []float64
	var sum float64
	for part := range strings.SplitSeq(recipe, ",") {
		name, text, weighted := strings.Cut(part, ":")
		weight := uint64(1)
		if weighted {
			var err error
			if weight, err = strconv.ParseUint(text, 10, 32); err != nil || weight == 0 {
				return fmt.Errorf("mix %q: a weight is a whole number above 0", part)
			}
		}
		names, weights, sum = append(names, name), append(weights, float64(weight)), sum+float64(weight)
	}
	for i, name := range names {
		switch {
		case kinds[name] != nil:
			m.shares[name] += share * weights[i] / sum
		case recipes[name] == "":
			return fmt.Errorf("no mix is named %q: choose from %s", name, strings.Join(Names(), ", "))
		default:
			if err := m.add(recipes[name], share*weights[i]/sum); err != nil {
				return err
			}
		}
	}
	return nil
}

// newRegion needs holds to be true of Chesapeake Bay, which always has a live archive.
func newRegion(c *corpus.Corpus, holds func(bay int) bool) region {
	r := region{holds: holds}
	var weights []float64
	for number, a := range c.Members {
		if !holds(a.Home) {
			continue
		}
		weight := 0.0
		if a.Live {
			weight = float64(a.Size)
		}
		r.archives, weights = append(r.archives, number), append(weights, weight)
	}
	r.writers = corpus.NewLottery(weights)
	return r
}

// Query returns the nth search of the mix, in a run that sends them in order, one each millisecond.
func (m *Mix) Query(n uint64) *Query { return m.QueryAt(n, time.Duration(n)*time.Millisecond) }

// QueryAt returns the nth search of the mix, if it is sent so far into a run. The time decides where a hot spot is.
func (m *Mix) QueryAt(n uint64, at time.Duration) *Query {
	d := drawing{Mix: m, Dice: corpus.NewDice(m.seed, n), at: at}
	d.q = &Query{Kind: m.kinds[m.blend.Draw(&d.Dice)], Count: d.Chance(m.countShare), From: Dawn, To: Dusk}
	if m.limits != nil {
		d.q.Limit = m.limits[d.Below(len(m.limits))]
	}
	kinds[d.q.Kind](&d)
	return d.q
}
